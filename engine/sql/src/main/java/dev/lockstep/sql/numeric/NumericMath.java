package dev.lockstep.sql.numeric;

import static java.math.RoundingMode.HALF_UP;

import ch.obermuhlner.math.big.BigDecimalMath;
import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Rounds inexact results at the scale that PostgreSQL 14 and 15 choose: about 16 significant
 * digits, and no fewer decimals than an operand has. PostgreSQL stores digits in groups of four,
 * and estimates magnitudes from the leading group.
 */
final class NumericMath {
  /** The limit on each side of the point, which bounds the time of every operation. */
  private static final int MAX_DIGITS = 1_000;

  private static final int SIGNIFICANT_DIGITS = 16;
  private static final int GROUP_DIGITS = 4;
  private static final int GUARD_DIGITS = 12;
  private static final int MIN_KEY_DIGITS = 24;
  private static final double LOG10_E = Math.log10(Math.E);
  private static final BigDecimal ONE_TENTH = new BigDecimal("0.1");

  /** Divides the key of every DECIMAL (38 decimals), and of every midpoint between two. */
  private static final BigDecimal DECIMAL_KEY_STEP =
      BigDecimal.TEN.pow(NumericFunction.KEY_SCALE - 39);

  private NumericMath() {}

  static BigDecimal parseNumber(String text) {
    if (text.length() > 3 * MAX_DIGITS) {
      throw createRangeError();
    }
    try {
      if (CharMatcher.ascii().matchesAllOf(text)) {
        return checkRange(new BigDecimal(text.strip()));
      }
    } catch (NumberFormatException _) {
      if (text.matches("(?i)\\s*[-+]?(nan|inf|infinity)\\s*")) {
        throw new ArithmeticException(
            "0A000: NaN or infinity as a numeric is not supported; use double precision");
      }
    }
    throw new ArithmeticException("22P02: invalid input syntax for type numeric: \"" + text + "\"");
  }

  /** Returns {@code value} with a scale of at least 0. */
  static BigDecimal checkRange(BigDecimal value) {
    if (value.scale() > MAX_DIGITS || (long) value.precision() - value.scale() > MAX_DIGITS) {
      throw createRangeError();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  private static ArithmeticException createRangeError() {
    return new ArithmeticException(
        "22003: a numeric has at most " + MAX_DIGITS + " digits on each side of the point");
  }

  static BigDecimal checkFloatRange(BigDecimal value, double converted) {
    if (Double.isInfinite(converted) || (converted == 0 && value.signum() != 0)) {
      throw new ArithmeticException("22003: value out of range: overflow or underflow");
    }
    return value;
  }

  static BigDecimal trimScale(BigDecimal value) {
    return checkRange(value.stripTrailingZeros());
  }

  static BigDecimal checkScale(BigDecimal value, int maxScale) {
    if (value.scale() > maxScale && value.stripTrailingZeros().scale() > maxScale) {
      throw new ArithmeticException(
          "0A000: this use of a numeric keeps %d decimals, and a value has more; apply round(x, 18), or use double precision"
              .formatted(maxScale));
    }
    return value;
  }

  static BigDecimal toKey(BigDecimal value) {
    BigDecimal key = value.scaleByPowerOfTen(NumericFunction.KEY_SCALE);
    if (key.scale() <= 0) {
      return key;
    }
    BigDecimal rounded = key.setScale(0, HALF_UP);
    if (rounded.precision() < MIN_KEY_DIGITS && rounded.compareTo(key) != 0) {
      throw new ArithmeticException(
          "22003: a numeric below 1e-40 is not supported; round it, or use double precision");
    }
    // An inexact key must not equal a DECIMAL, or become a tie for a later rounding.
    return rounded.remainder(DECIMAL_KEY_STEP).signum() == 0
        ? rounded.add(BigDecimal.valueOf(key.compareTo(rounded)))
        : rounded;
  }

  static BigDecimal round(BigDecimal value, BigDecimal scale, RoundingMode mode) {
    return checkRange(
        value.setScale(Math.clamp(scale.longValue(), 1 - MAX_DIGITS, MAX_DIGITS + 1), mode));
  }

  static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    int weight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
      weight--;
    }
    return dividend.divide(divisor, chooseScale(weight * GROUP_DIGITS, dividend, divisor), HALF_UP);
  }

  static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  private static void checkDivisor(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw new ArithmeticException("22012: division by zero");
    }
  }

  /** Returns the decimal exponent of the leading digit, and 0 for zero. */
  private static int getExponent(BigDecimal value) {
    return value.signum() == 0 ? 0 : value.precision() - value.scale() - 1;
  }

  /** Returns the exponent of the leading group, in base 10,000. */
  private static int getWeight(BigDecimal value) {
    return Math.floorDiv(getExponent(value), GROUP_DIGITS);
  }

  private static int getLeadingGroup(BigDecimal value) {
    BigDecimal shifted = value.scaleByPowerOfTen(-getWeight(value) * GROUP_DIGITS);
    return Math.abs(shifted.setScale(0, RoundingMode.DOWN).intValue());
  }

  private static int chooseScale(int resultExponent, BigDecimal first, BigDecimal second) {
    int operandScale = Math.max(first.scale(), second.scale());
    return Math.clamp(Math.max(SIGNIFICANT_DIGITS - resultExponent, operandScale), 0, MAX_DIGITS);
  }

  /** Returns a precision that suffices to round a result correctly at {@code scale}. */
  private static MathContext choosePrecision(int resultExponent, int scale) {
    return new MathContext(Math.max(0, resultExponent + scale) + GUARD_DIGITS);
  }

  static BigDecimal computeSquareRoot(BigDecimal value) {
    if (value.signum() < 0) {
      throw new ArithmeticException("2201F: cannot take square root of a negative number");
    }
    return roundSquareRoot(value, chooseScale(2 * getWeight(value) + 1, value, value));
  }

  static BigDecimal computeVariance(BigDecimal dividend, BigDecimal divisor) {
    return dividend.signum() <= 0 ? BigDecimal.ZERO : divide(dividend, divisor);
  }

  /** A standard deviation has the scale of its variance. */
  static BigDecimal computeDeviation(BigDecimal dividend, BigDecimal divisor) {
    BigDecimal variance = computeVariance(dividend, divisor);
    return roundSquareRoot(variance, variance.scale());
  }

  private static BigDecimal roundSquareRoot(BigDecimal value, int scale) {
    // Rounding twice could move a root that is just below a tie across it.
    int precision = choosePrecision(getExponent(value) / 2, scale).getPrecision();
    return value.sqrt(new MathContext(precision, RoundingMode.DOWN)).setScale(scale, HALF_UP);
  }

  static BigDecimal computeExponential(BigDecimal value) {
    int resultExponent = checkExponent(value.doubleValue() * LOG10_E);
    int scale = chooseScale(resultExponent, value, value);
    return BigDecimalMath.exp(value, choosePrecision(resultExponent, scale))
        .setScale(scale, HALF_UP);
  }

  private static int checkExponent(double exponent) {
    if (Math.abs(exponent) > MAX_DIGITS || Double.isNaN(exponent)) {
      throw createRangeError();
    }
    return (int) exponent;
  }

  static BigDecimal computeNaturalLogarithm(BigDecimal value) {
    int resultExponent = estimateLogarithmExponent(value);
    int scale = chooseScale(resultExponent, value, value);
    return BigDecimalMath.log(value, choosePrecision(Math.max(0, resultExponent), scale))
        .setScale(scale, HALF_UP);
  }

  static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    int baseExponent = estimateLogarithmExponent(base);
    int scale = chooseScale(estimateLogarithmExponent(value) - baseExponent, base, value);
    checkDivisor(base.subtract(BigDecimal.ONE));
    MathContext precision = choosePrecision(GROUP_DIGITS + 2 * Math.abs(baseExponent), scale);
    return BigDecimalMath.log(value, precision)
        .divide(BigDecimalMath.log(base, precision), scale, HALF_UP);
  }

  private static int estimateLogarithmExponent(BigDecimal value) {
    if (value.signum() <= 0) {
      throw new ArithmeticException("2201E: cannot take logarithm of zero or of a negative number");
    }
    BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
    return distance.compareTo(ONE_TENTH) <= 0
        ? getExponent(distance)
        : (int) Math.log10(Math.abs(estimateLog10(value) / LOG10_E));
  }

  /** Also accepts a value beyond the range of a double. */
  private static double estimateLog10(BigDecimal value) {
    int exponent = getExponent(value);
    return exponent == 0 || exponent == -1
        ? Math.log1p(value.abs().subtract(BigDecimal.ONE).doubleValue()) * LOG10_E
        : exponent + Math.log10(value.abs().scaleByPowerOfTen(-exponent).doubleValue());
  }

  static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
    if ((base.signum() == 0 && exponent.signum() < 0) || (base.signum() < 0 && !isInteger)) {
      throw new ArithmeticException(
          "2201F: zero raised to a negative power, or a negative number raised to a non-integer power, is undefined");
    }
    boolean isSmallInteger = isInteger && exponent.toBigInteger().bitLength() < Integer.SIZE;
    if (base.signum() == 0) {
      return BigDecimal.valueOf(1 - exponent.signum())
          .setScale(isSmallInteger ? chooseScale(0, base, base) : SIGNIFICANT_DIGITS);
    }
    // The library negates the exponent as a long, and recurses forever on its minimum.
    if (exponent.toBigInteger().abs().bitLength() >= Long.SIZE) {
      throw createRangeError();
    }
    int resultExponent = checkExponent(estimateLog10(base) * exponent.doubleValue());
    int scale =
        isSmallInteger ? chooseScale(0, base, base) : chooseScale(resultExponent, base, exponent);
    return BigDecimalMath.pow(base, exponent, choosePrecision(resultExponent, scale))
        .setScale(scale, HALF_UP);
  }
}
