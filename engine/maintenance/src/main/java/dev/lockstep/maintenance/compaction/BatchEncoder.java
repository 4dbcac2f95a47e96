package dev.lockstep.maintenance.compaction;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.CanonicalValues;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sorts the batches of a scan in memory and encodes them as Parquet, with no object per row. */
final class BatchEncoder {

  private static final int SORT_BYTES_PER_ROW = 24;
  private static final int BYTES_PER_OBJECT = 48;
  private static final int MAX_LONG_PRECISION = 18;

  private final List<Column> columns;
  private final List<Vector> vectors;
  private int rowCount;
  private long maxObjectBytes;

  BatchEncoder(List<Column> columns, int expectedRowCount) {
    this.columns = columns;
    this.vectors = columns.stream().map(column -> createVector(column, expectedRowCount)).toList();
  }

  private static Vector createVector(Column column, int capacity) {
    Vector vector = new Vector(Layout.of(column.type().kind()));
    vector.ensureCapacity(capacity);
    return vector;
  }

  /** Returns about the peak heap of a merge, with its sort and its encoded output. */
  static long estimateHeapBytes(
      List<Column> columns, long rowCount, long decodedBytes, long storedBytes) {
    long objectCount = columns.stream().filter(BatchEncoder::hasObjects).count();
    return decodedBytes
        + 3 * storedBytes
        + rowCount * (SORT_BYTES_PER_ROW + BYTES_PER_OBJECT * objectCount);
  }

  static boolean hasObjects(Column column) {
    return Layout.of(column.type().kind()) == Layout.OBJECTS
        || column.type().precision() > MAX_LONG_PRECISION;
  }

  void addBatch(Batch batch) {
    for (int index = 0; index < vectors.size(); index++) {
      Vector source = batch.getVector(index);
      if (source.getLayout() == Layout.OBJECTS) {
        maxObjectBytes += estimateObjectBytes(source, batch.rowCount());
      }
      vectors.get(index).appendRange(source, 0, batch.rowCount());
    }
    rowCount += batch.rowCount();
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Divides the rows into {@code rangeCount} ranges of {@code rangeColumns}, and returns the
   * indexes of each range in the order of {@code sortColumns}.
   */
  List<int[]> sortRows(List<Column> rangeColumns, int rangeCount, List<Column> sortColumns) {
    RowSorter sorter = new RowSorter(rowCount);
    int rangeRowCount = Math.ceilDiv(rowCount, Math.max(1, rangeCount));
    if (rangeCount <= 1 || rangeColumns.equals(sortColumns)) {
      sortByColumns(sorter, sortColumns);
    } else {
      sortByColumns(sorter, rangeColumns);
      Vector ranges = sorter.divideRows(rangeRowCount);
      sortByColumns(sorter, sortColumns);
      sorter.sortByColumn(ranges, ColumnType.of(TypeKind.BIGINT));
    }
    if (rowCount > 0 && rangeRowCount == rowCount) {
      return List.of(sorter.getRowIndexes());
    }
    List<int[]> ranges = new ArrayList<>();
    for (int start = 0; start < rowCount; start += rangeRowCount) {
      ranges.add(
          Arrays.copyOfRange(
              sorter.getRowIndexes(), start, Math.min(rowCount, start + rangeRowCount)));
    }
    return ranges;
  }

  private void sortByColumns(RowSorter sorter, List<Column> keys) {
    keys.reversed()
        .forEach(key -> sorter.sortByColumn(vectors.get(columns.indexOf(key)), key.type()));
  }

  void writeRows(int[] range, int maxRowGroupRowCount, ParquetEncoder encoder) {
    encoder.reserveRows(range.length);
    Vector[] objectVectors =
        vectors.stream()
            .filter(vector -> vector.getLayout() == Layout.OBJECTS)
            .toArray(Vector[]::new);
    for (int end = 0; end < range.length; ) {
      int start = end;
      end =
          findRowGroupEnd(
              objectVectors,
              range,
              start,
              Math.min(range.length - start, maxRowGroupRowCount) + start);
      int[] rowIndexes =
          end - start == range.length ? range : Arrays.copyOfRange(range, start, end);
      encoder.writeRowGroup(
          rowIndexes.length, (target, index) -> copyValues(vectors.get(index), rowIndexes, target));
    }
  }

  private int findRowGroupEnd(Vector[] objectVectors, int[] range, int start, int maxEnd) {
    long fixedRowBytes = (long) vectors.size() * DataFile.BYTES_PER_VALUE;
    if (maxObjectBytes + fixedRowBytes * (maxEnd - start) < RowGroupLimits.TARGET_BYTES) {
      return maxEnd;
    }
    int end = start;
    for (long byteCount = 0; end < maxEnd && byteCount < RowGroupLimits.TARGET_BYTES; end++) {
      byteCount += fixedRowBytes;
      for (Vector vector : objectVectors) {
        byteCount += measureValue(vector, range[end]);
      }
    }
    return end;
  }

  /**
   * Returns at least the size of the first {@code count} values, from the dictionary if that is
   * shorter.
   */
  private static long estimateObjectBytes(Vector vector, int count) {
    Vector dictionary = vector.getDictionary();
    long byteCount = 0;
    if (dictionary != null && dictionary.getSize() < count) {
      for (int index = 0; index < dictionary.getSize(); index++) {
        byteCount = Math.max(byteCount, (long) count * measureValue(dictionary, index));
      }
    } else {
      for (int row = 0; row < count; row++) {
        byteCount += measureValue(vector, row);
      }
    }
    return byteCount;
  }

  private static int measureValue(Vector vector, int row) {
    return switch (vector.isNull(row) ? null : vector.getObjects()[row]) {
      case String text -> Utf8.encodedLength(text);
      case ByteString bytes -> bytes.size();
      case null, default -> 0;
    };
  }

  private static void copyValues(Vector source, int[] rowIndexes, ColumnBuffer target) {
    ColumnType type = target.getColumn().type();
    boolean hasLongs = source.getLayout() == Layout.LONGS && !target.isBinary();
    if (hasLongs && !source.mayHaveNulls()) {
      target.addLongs(source.getLongs(), rowIndexes);
      return;
    }
    for (int row : rowIndexes) {
      if (source.isNull(row)) {
        target.addNulls(1);
      } else if (hasLongs) {
        target.addLong(source.getLongs()[row]);
      } else if (type.kind() == TypeKind.DOUBLE) {
        target.addDouble(source.getDoubles()[row]);
      } else if (type.kind() == TypeKind.VARCHAR) {
        target.addString((String) source.getObjects()[row]);
      } else {
        target.addObject(CanonicalValues.readValue(source, row, type));
      }
    }
  }
}
