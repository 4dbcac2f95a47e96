package dev.lockstep.postgres.type;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The binary format of NUMERIC: a header, then digits in base 10,000. */
final class Numerics {
  private static final int DECIMALS_PER_DIGIT = 4;
  private static final BigInteger BASE = BigInteger.valueOf(10_000);
  private static final short POSITIVE = 0;
  private static final short NEGATIVE = 0x4000;

  /** Far above the 38 decimals that the engine keeps. It bounds the quadratic conversion. */
  private static final int MAX_DIGIT_COUNT = 256;

  private Numerics() {}

  static byte[] encode(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    int fractionDigitCount = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
    BigInteger remainder =
        value.abs().setScale(fractionDigitCount * DECIMALS_PER_DIGIT).unscaledValue();
    Deque<Short> digits = new ArrayDeque<>();
    while (remainder.signum() != 0) {
      BigInteger[] division = remainder.divideAndRemainder(BASE);
      digits.addFirst(division[1].shortValue());
      remainder = division[0];
    }
    int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigitCount - 1;
    while (!digits.isEmpty() && digits.getLast() == 0) {
      digits.removeLast();
    }
    ByteBuffer buffer = ByteBuffer.allocate((4 + digits.size()) * Short.BYTES);
    buffer.putShort((short) digits.size()).putShort((short) weight);
    buffer.putShort(value.signum() < 0 ? NEGATIVE : POSITIVE).putShort((short) scale);
    digits.forEach(buffer::putShort);
    return buffer.array();
  }

  static BigDecimal decode(ByteBuffer buffer) {
    int digitCount = Short.toUnsignedInt(buffer.getShort());
    int weight = buffer.getShort();
    short sign = buffer.getShort();
    int scale = Short.toUnsignedInt(buffer.getShort());
    if (sign != POSITIVE && sign != NEGATIVE) {
      throw new IllegalArgumentException("DECIMAL has no NaN and no infinity");
    }
    if (digitCount + Math.abs(weight) + scale / DECIMALS_PER_DIGIT > MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException("the number has too many digits");
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int index = 0; index < digitCount; index++) {
      BigInteger digit = BigInteger.valueOf(Short.toUnsignedInt(buffer.getShort()));
      if (digit.compareTo(BASE) >= 0) {
        throw new IllegalArgumentException("digit %s is not in base 10000".formatted(digit));
      }
      unscaled = unscaled.multiply(BASE).add(digit);
    }
    return new BigDecimal(
            sign == NEGATIVE ? unscaled.negate() : unscaled,
            (digitCount - weight - 1) * DECIMALS_PER_DIGIT)
        .setScale(scale, RoundingMode.DOWN);
  }
}
