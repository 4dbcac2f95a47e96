package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.math.BigDecimal;
import java.math.MathContext;

/** The ways in which DuckDB rounds the average of integers or decimals to a DOUBLE. */
enum ExactAverage {
  /** Divides the unscaled sum by the scaled count. */
  DOUBLE_DIVISION,
  /** Like {@link #DOUBLE_DIVISION}, but first rounds to the significand of an x86 long double. */
  LONG_DOUBLE_DIVISION;

  private static final int MAX_16_BIT_PRECISION = 4;
  private static final double MAX_EXACT_INTEGER = 0x1p53;
  private static final double LONG_DOUBLE_ULP_RATIO = 0x1p-11;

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
    if (Math.abs(dividend) < MAX_EXACT_INTEGER && divisor < MAX_EXACT_INTEGER) {
      double quotient = dividend / divisor;
      return roundQuotient(quotient, Math.fma(-quotient, divisor, dividend) / divisor);
    }
    BigDecimal precise =
        new BigDecimal(sum.toString())
            .divide(BigDecimal.valueOf(count, -sumType.scale()), MathContext.DECIMAL128);
    double quotient = precise.doubleValue();
    return roundQuotient(quotient, precise.subtract(new BigDecimal(quotient)).doubleValue());
  }

  /** Rounds {@code quotient + error}, whose nearest double is {@code quotient}. */
  private double roundQuotient(double quotient, double error) {
    if (this == DOUBLE_DIVISION || error == 0) {
      return quotient;
    }
    double ulp = Math.ulp(quotient) * LONG_DOUBLE_ULP_RATIO;
    return quotient + Math.rint(error / ulp) * ulp;
  }
}
