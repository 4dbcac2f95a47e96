package dev.lockstep.scan.column;

import dev.lockstep.scan.vector.Vector;
import java.util.BitSet;

/** A floating-point column. Its codes keep every bit, and are ordered as SQL orders the values. */
public final class DoubleColumn extends DecodedColumn {
  /** Subtracting this wraps the NaNs that have a sign bit around to the greatest codes. */
  private static final long NEGATIVE_NAN_COUNT = (1L << 52) - 1;

  private DoubleColumn(PackedCodes codes) {
    super(codes);
  }

  static DoubleColumn create(long[] bits, BitSet nulls) {
    for (int row = 0; row < bits.length; row++) {
      bits[row] = invertIfNegative(bits[row]) - NEGATIVE_NAN_COUNT;
    }
    return new DoubleColumn(new PackedCodes(bits, nulls));
  }

  public static long encode(double value) {
    return invertIfNegative(Double.doubleToRawLongBits(value)) - NEGATIVE_NAN_COUNT;
  }

  private static long invertIfNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  private double getValue(int row) {
    return decode(codes.getCode(row));
  }

  public static double decode(long code) {
    return Double.longBitsToDouble(invertIfNegative(code + NEGATIVE_NAN_COUNT));
  }

  @Override
  void copyValues(RowSelection rows, Vector target, int offset, long[] buffer) {
    codes.copyRows(rows, buffer, 0);
    double[] values = target.getDoubles();
    for (int i = 0, count = rows.count(); i < count; i++) {
      values[offset + i] = decode(buffer[i]);
    }
  }

  /** Adding zero turns -0.0 into 0.0. */
  @Override
  Object getKey(int row) {
    return getValue(row) + 0.0;
  }

  @Override
  long hashKey(int row) {
    return Double.doubleToLongBits(getValue(row) + 0.0);
  }
}
