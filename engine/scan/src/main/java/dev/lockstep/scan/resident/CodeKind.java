package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.column.DoubleColumn;
import dev.lockstep.scan.vector.Layout;

/** What the 64-bit codes of a resident column stand for. */
enum CodeKind {
  /** The values themselves. */
  INTEGER,
  /** The results of {@link DoubleColumn#encode}. */
  FLOATING_POINT,
  /** Indexes of entries, which are in the encoding of {@link Value}. */
  BYTES;

  /** {@code isWide} says that a decimal of the column has exceeded 64 bits. */
  static CodeKind of(Column column, boolean isWide) {
    return switch (Layout.of(column.type().kind())) {
      case LONGS -> isWide ? BYTES : INTEGER;
      case DOUBLES -> FLOATING_POINT;
      case OBJECTS -> BYTES;
    };
  }

  /** Returns one code for all that are equal in SQL, in their order. It is not for entries. */
  long normalizeCode(long code) {
    if (this == INTEGER) {
      return code;
    }
    double value = DoubleColumn.decode(code);
    return DoubleColumn.encode(Double.isNaN(value) ? Double.NaN : value + 0.0);
  }
}
