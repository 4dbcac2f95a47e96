package dev.lockstep.executor.aggregate;

import com.google.common.math.BigIntegerMath;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** The ways in which DuckDB rounds the average of integers or decimals to a DOUBLE. */
enum ExactAverage {
  /** Divides the unscaled sum by the scaled count. */
  DOUBLE_DIVISION,
  /** Rounds both operands and their quotient to an x86 long double, and that to a double. */
  LONG_DOUBLE_DIVISION;

  private static final int MAX_16_BIT_PRECISION = 4;
  private static final double MAX_EXACT_INTEGER = 0x1p53;
  private static final double LONG_DOUBLE_ULP_RATIO = 0x1p-11;
  private static final int LONG_DOUBLE_SIGNIFICAND_BITS = 64;

  /** Below this divisor, rounding the quotient's error to a double cannot produce a false tie. */
  private static final double MAX_FAST_DIVISOR = 0x1p40;

  static ExactAverage forInput(ValueType input) {
    boolean has16Bits =
        input.kind() == Kind.SMALLINT
            || (input.kind() == Kind.DECIMAL && input.precision() <= MAX_16_BIT_PRECISION);
    return has16Bits ? DOUBLE_DIVISION : LONG_DOUBLE_DIVISION;
  }

  /** Divides {@code sum}, an unscaled Long or BigInteger, by {@code count}. */
  double divide(Object sum, ValueType sumType, long count) {
    double dividend = ((Number) sum).doubleValue();
    double divisor = count * Math.pow(10, sumType.scale());
    double quotient = dividend / divisor;
    if (this == DOUBLE_DIVISION || dividend == 0) {
      return quotient;
    }
    if (Math.abs(dividend) < MAX_EXACT_INTEGER && divisor < MAX_FAST_DIVISOR) {
      double error = Math.fma(-quotient, divisor, dividend) / divisor;
      double ulp = Math.ulp(quotient) * LONG_DOUBLE_ULP_RATIO;
      return quotient + Math.rint(error / ulp) * ulp;
    }
    BigInteger exactSum = sum instanceof Long value ? BigInteger.valueOf(value) : (BigInteger) sum;
    // DuckDB holds the power of ten as a double.
    BigInteger scaleFactor =
        new BigDecimal(BigInteger.TEN.pow(sumType.scale()).doubleValue()).toBigIntegerExact();
    return Math.copySign(
        divideLongDoubles(
            roundToLongDouble(exactSum.abs()),
            roundToLongDouble(scaleFactor.multiply(BigInteger.valueOf(count)))),
        dividend);
  }

  /** Both operands are positive. */
  private static double divideLongDoubles(BigInteger dividend, BigInteger divisor) {
    int shift = divisor.bitLength() + LONG_DOUBLE_SIGNIFICAND_BITS + 2;
    BigInteger[] quotientAndRemainder = dividend.shiftLeft(shift).divideAndRemainder(divisor);
    // The sticky bit distinguishes a tie from a greater value.
    BigInteger stickyBit = BigInteger.valueOf(quotientAndRemainder[1].signum());
    return Math.scalb(
        roundToLongDouble(quotientAndRemainder[0].or(stickyBit)).doubleValue(), -shift);
  }

  private static BigInteger roundToLongDouble(BigInteger value) {
    int excessBits = Math.max(0, value.bitLength() - LONG_DOUBLE_SIGNIFICAND_BITS);
    return BigIntegerMath.divide(
            value, BigInteger.ONE.shiftLeft(excessBits), RoundingMode.HALF_EVEN)
        .shiftLeft(excessBits);
  }
}
