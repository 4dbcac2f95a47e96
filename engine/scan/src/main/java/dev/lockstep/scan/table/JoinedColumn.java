package dev.lockstep.scan.table;

import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes one column of several segments into one {@link DecodedColumn}. */
final class JoinedColumn {
  /** What the values of a {@link VectorDecoder.Result} are. */
  private enum Representation {
    INTEGERS,
    DOUBLES,
    DICTIONARY_INDEXES
  }

  private final long[] values;
  private final BitSet nulls = new BitSet();
  private final List<Object> dictionary = new ArrayList<>();

  /** Null while all rows are NULL. */
  private @Nullable Representation representation;

  private int rowCount;

  private JoinedColumn(int totalRowCount) {
    values = new long[totalRowCount];
  }

  /** Returns null if the files represent the column differently, as a widened decimal can be. */
  static @Nullable DecodedColumn decodeColumn(
      ScanContext context, List<Segment> segments, ColumnRef column, int totalRowCount) {
    JoinedColumn joined = new JoinedColumn(totalRowCount);
    long[] buffer = new long[segments.stream().mapToInt(Segment::getRowCount).max().orElse(0)];
    for (Segment segment : segments) {
      int count = segment.getRowCount();
      if (!segment.hasColumn(column.id())) {
        joined.nulls.set(joined.rowCount, joined.rowCount + count);
      } else if (!joined.tryAddValues(segment.decodeValues(context, column, buffer), count)) {
        return null;
      }
      joined.rowCount += count;
    }
    return DecodedColumn.of(
        new VectorDecoder.Result(
            joined.values,
            joined.nulls,
            joined.representation == Representation.DICTIONARY_INDEXES ? joined.dictionary : null,
            joined.representation == Representation.DOUBLES));
  }

  private boolean tryAddValues(VectorDecoder.Result part, int count) {
    BitSet partNulls = part.nulls();
    for (int row = partNulls.nextSetBit(0); row >= 0; row = partNulls.nextSetBit(row + 1)) {
      nulls.set(rowCount + row);
    }
    if (partNulls.cardinality() == count) {
      return true;
    }
    List<Object> entries = part.dictionary();
    Representation actual =
        entries != null
            ? Representation.DICTIONARY_INDEXES
            : part.isFloatingPoint() ? Representation.DOUBLES : Representation.INTEGERS;
    if (representation != null && representation != actual) {
      return false;
    }
    representation = actual;
    long[] source = part.values();
    for (int row = 0, firstIndex = dictionary.size(); row < count; row++) {
      values[rowCount + row] = firstIndex + source[row];
    }
    if (entries != null) {
      dictionary.addAll(entries);
    }
    return true;
  }
}
