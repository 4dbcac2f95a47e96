package dev.lockstep.scan.column;

import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;

/** A column whose codes are its values, or a column of any type that has only NULLs. */
final class LongColumn extends DecodedColumn {
  LongColumn(PackedCodes codes) {
    super(codes);
  }

  @Override
  void copyValues(int[] rows, int count, Vector target, int offset) {
    if (target.getLayout() == Layout.LONGS) {
      long[] values = target.getLongs();
      for (int i = 0; i < count; i++) {
        values[offset + i] = codes.getCode(rows[i]);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      if (!codes.isNull(rows[i])) {
        target.setValue(offset + i, getKey(rows[i]));
      }
    }
  }

  @Override
  Object getKey(int row) {
    return codes.getCode(row);
  }

  @Override
  long hashKey(int row) {
    return codes.getCode(row);
  }
}
