package dev.lockstep.duckdb.child;

import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.FieldVector;

/**
 * DuckDB leaves the bytes of a NULL uninitialized. They can hold data of another client's
 * statement, and differ between two executions of one statement.
 */
final class ArrowNulls {
  private ArrowNulls() {}

  /** Zeroes the bytes of each NULL in {@code vector} and its children. */
  static void clearNullValues(FieldVector vector) {
    vector.getChildrenFromFields().forEach(ArrowNulls::clearNullValues);
    // Only a fixed-width NULL has bytes.
    if (vector instanceof BaseFixedWidthVector values && values.getNullCount() > 0) {
      long width = values.getTypeWidth();
      for (int index = 0; index < values.getValueCount(); index++) {
        if (values.isNull(index)) {
          values.getDataBuffer().setZero(index * width, width);
        }
      }
    }
  }
}
