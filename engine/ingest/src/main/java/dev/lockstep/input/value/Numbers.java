package dev.lockstep.input.value;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** Exact conversions between numeric types. */
final class Numbers {
  /** From here on, a double may be a rounded version of the integer that the writer had. */
  static final double MAX_EXACT_DOUBLE = 0x1p53;

  private static final int MAX_LONG_DIGITS = 19;
  private static final int MAX_DOUBLE_DIGITS = 17;

  private Numbers() {}

  static Object toInteger(long value, TypeKind kind) {
    if (kind == TypeKind.BIGINT) {
      return value;
    }
    if (kind == TypeKind.INTEGER && value == (int) value) {
      return (int) value;
    }
    if (kind == TypeKind.SMALLINT && value == (short) value) {
      return (short) value;
    }
    throw createRangeError();
  }

  static Object toInteger(BigDecimal value, TypeKind kind) {
    BigInteger integer = rescale(value, MAX_LONG_DIGITS, 0).unscaledValue();
    if (integer.bitLength() >= Long.SIZE) {
      throw createRangeError();
    }
    return toInteger(integer.longValue(), kind);
  }

  /** Parses a number in JSON or Java syntax. A double is printed with an exponent or with ".0". */
  static Object parseInteger(String text, TypeKind kind) {
    BigDecimal number = parseBigDecimal(text);
    Object integer = toInteger(number, kind);
    boolean isDouble = hasExponent(text) || text.endsWith(".0");
    if (isDouble && Math.abs(number.doubleValue()) >= MAX_EXACT_DOUBLE) {
      throw createInexactError();
    }
    return integer;
  }

  private static boolean hasExponent(String text) {
    return text.contains("e") || text.contains("E");
  }

  static InvalidInputException createInexactError() {
    return new InvalidInputException("a floating-point number this large may have lost digits");
  }

  static BigDecimal toDecimal(BigDecimal value, ColumnType type) {
    return rescale(value, type.precision() - type.scale(), type.scale());
  }

  /**
   * Like {@link #toDecimal}, but refuses {@code text}, whose value is {@code parsed}, if it may be
   * a large double.
   */
  static BigDecimal toDecimalFromText(String text, BigDecimal parsed, ColumnType type) {
    BigDecimal decimal = toDecimal(parsed, type);
    // With one decimal place, ".0" is also how a query writes the column's own values.
    boolean hasDoubleSyntax = hasExponent(text) || (type.scale() != 1 && text.endsWith(".0"));
    if (hasDoubleSyntax
        && Math.abs(decimal.doubleValue()) >= MAX_EXACT_DOUBLE
        && (parsed.precision() <= MAX_DOUBLE_DIGITS
            || (hasExponent(text) && isRoundedDouble(parsed)))) {
      throw createInexactError();
    }
    return decimal;
  }

  /** Returns whether a format such as numpy's {@code %.18e} writes a double as {@code number}. */
  private static boolean isRoundedDouble(BigDecimal number) {
    MathContext digits = new MathContext(number.precision(), RoundingMode.HALF_EVEN);
    return new BigDecimal(number.doubleValue(), digits).compareTo(number) == 0;
  }

  /** Checks digits before rescaling, which for an exponent such as 1e999999999 would not end. */
  private static BigDecimal rescale(BigDecimal value, int maxIntegerDigits, int scale) {
    if (value.signum() == 0) {
      return BigDecimal.valueOf(0, scale);
    }
    if ((long) value.precision() - value.scale() > maxIntegerDigits) {
      throw createRangeError();
    }
    if (value.scale() > scale && value.stripTrailingZeros().scale() > scale) {
      throw new InvalidInputException(
          scale == 0
              ? "it has a fractional part"
              : "it has more than %d decimal places; round it first".formatted(scale));
    }
    return value.setScale(scale);
  }

  static BigDecimal parseBigDecimal(String text) {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new InvalidInputException("it is not a finite number", e);
    }
  }

  /** Returns the value nearest to {@code text}, a finite number in JSON or Java syntax. */
  static Number parseFloatingPoint(String text, TypeKind kind) {
    if (kind == TypeKind.FLOAT) {
      return checkFinite(NumberInput.parseFloat(text, true));
    }
    return checkFinite(NumberInput.parseDouble(text, true));
  }

  static Number toFloatingPoint(Number value, TypeKind kind) {
    if (kind == TypeKind.FLOAT) {
      return value.floatValue();
    }
    return value.doubleValue();
  }

  static Number checkFinite(Number value) {
    if (Double.isInfinite(value.doubleValue())) {
      throw createRangeError();
    }
    return value;
  }

  private static InvalidInputException createRangeError() {
    return new InvalidInputException("it is out of range");
  }
}
