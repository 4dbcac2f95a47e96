package dev.lockstep.scan.column;

import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;

/** A column whose codes are its values, or a column of any type that has only NULLs. */
final class LongColumn extends DecodedColumn {
  LongColumn(PackedCodes codes) {
    super(codes);
  }

  @Override
  void copyValues(RowSelection rows, Vector target, int offset, long[] buffer) {
    if (target.getLayout() == Layout.LONGS) {
      codes.copyRows(rows, target.getLongs(), offset);
      return;
    }
    for (int i = 0; i < rows.count(); i++) {
      if (!codes.isNull(rows.getRow(i))) {
        target.setValue(offset + i, getKey(rows.getRow(i)));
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
