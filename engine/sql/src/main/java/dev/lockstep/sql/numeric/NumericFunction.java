package dev.lockstep.sql.numeric;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.sql.TextFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;

/** Functions of decimal numbers as text, which keeps the scale of each value. */
public enum NumericFunction implements TextFunction {
  /** Validates its argument, and returns it without an exponent. */
  PARSE(1),
  /** Returns the integer whose BIGNUM compares, hashes and sums as the argument does. */
  TO_KEY(1),
  /** Moves the point to the left by a number of digits, and removes trailing zeros. */
  RESCALE(2),
  /**
   * Like {@link #RESCALE}, and keeps the trailing zeros. A shift by {@code 0e-N} fails if the
   * number needs more than N decimals. Nodes of release 0.3.0 would lack a separate function for
   * that.
   */
  SHIFT(2),
  /** Returns the first argument, and fails unless the second is an equal number. */
  REQUIRE_SAME_VALUE(2),
  /** Like {@link #REQUIRE_SAME_VALUE}, and also compares the scales. */
  REQUIRE_SAME_SCALE(2),
  CHECK_DOUBLE(1),
  CHECK_REAL(1),
  ADD(2),
  SUBTRACT(2),
  MULTIPLY(2),
  DIVIDE(2),
  MOD(2),
  DIV(2),
  NEGATE(1),
  ABS(1),
  SIGN(1),
  FLOOR(1),
  CEIL(1),
  ROUND(2),
  TRUNC(2),
  TRIM_SCALE(1),
  SQRT(1),
  EXP(1),
  LN(1),
  LOG(2),
  POWER(2),
  /** Takes a dividend and a divisor. A result of zero has no decimals. */
  VARIANCE(2),
  /** Takes the arguments of {@link #VARIANCE}. */
  DEVIATION(2);

  /** The number of decimals in a key. */
  public static final int KEY_SCALE = 64;

  private final int argumentCount;

  NumericFunction(int argumentCount) {
    this.argumentCount = argumentCount;
  }

  @Override
  public int getArgumentCount() {
    return argumentCount;
  }

  @Override
  public String applyToText(String... arguments) {
    BigDecimal[] numbers = new BigDecimal[argumentCount];
    Arrays.setAll(numbers, index -> parseArgument(arguments[index]));
    return apply(numbers).toPlainString();
  }

  @Override
  public String getSqlName() {
    return "lockstep_numeric_" + Ascii.toLowerCase(name());
  }

  /** Reads an argument, or throws as {@link #apply} does. */
  public static BigDecimal parseArgument(String text) {
    return NumericMath.parseNumber(text);
  }

  /** Returns the number for which {@link #TO_KEY} has returned {@code key}. */
  public static BigDecimal decodeKey(String key) {
    String digits = CharMatcher.is('0').trimTrailingFrom(key);
    return digits.isEmpty()
        ? BigDecimal.ZERO
        : new BigDecimal(digits).movePointLeft(KEY_SCALE - (key.length() - digits.length()));
  }

  /** Returns the result, or throws an {@link ArithmeticException} that starts with a SQLSTATE. */
  public BigDecimal apply(BigDecimal... arguments) {
    BigDecimal first = arguments[0];
    BigDecimal last = arguments[argumentCount - 1];
    return switch (this) {
      case PARSE -> first;
      case TO_KEY -> NumericMath.toKey(first);
      case RESCALE -> NumericMath.trimScale(first.scaleByPowerOfTen(-last.intValueExact()));
      case SHIFT ->
          last.scale() > 0
              ? NumericMath.checkScale(first, last.scale())
              : NumericMath.checkRange(first).scaleByPowerOfTen(-last.intValueExact());
      case REQUIRE_SAME_VALUE, REQUIRE_SAME_SCALE -> {
        if (first.compareTo(last) != 0
            || (this == REQUIRE_SAME_SCALE && first.scale() != last.scale())) {
          throw new ArithmeticException(
              "0A000: the last digits of this result depend on the scale of a numeric, which is not known"
                  + " after UNION, GROUP BY, VALUES, an array, WITH RECURSIVE or CREATE TABLE AS; apply round(x, 12) or trim_scale(x) to that numeric");
        }
        yield first;
      }
      case CHECK_DOUBLE -> NumericMath.checkFloatRange(first, first.doubleValue());
      case CHECK_REAL -> NumericMath.checkFloatRange(first, first.floatValue());
      case ADD -> first.add(last);
      case SUBTRACT -> first.subtract(last);
      case MULTIPLY -> NumericMath.checkRange(first.multiply(last));
      case DIVIDE -> NumericMath.divide(first, last);
      case MOD -> first.subtract(NumericMath.divideToInteger(first, last).multiply(last));
      case DIV -> NumericMath.divideToInteger(first, last);
      case NEGATE -> first.negate();
      case ABS -> first.abs();
      case SIGN -> BigDecimal.valueOf(first.signum());
      case FLOOR -> first.setScale(0, RoundingMode.FLOOR);
      case CEIL -> first.setScale(0, RoundingMode.CEILING);
      case ROUND -> NumericMath.round(first, last, RoundingMode.HALF_UP);
      case TRUNC -> NumericMath.round(first, last, RoundingMode.DOWN);
      case TRIM_SCALE -> NumericMath.trimScale(first);
      case SQRT -> NumericMath.computeSquareRoot(first);
      case EXP -> NumericMath.computeExponential(first);
      case LN -> NumericMath.computeNaturalLogarithm(first);
      case LOG -> NumericMath.computeLogarithm(first, last);
      case POWER -> NumericMath.computePower(first, last);
      case VARIANCE -> NumericMath.computeVariance(first, last);
      case DEVIATION -> NumericMath.computeDeviation(first, last);
    };
  }
}
