package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.parquet.ParquetEncoder;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.CanonicalValues;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.List;

/** Sorts the batches of a scan in memory and encodes them as Parquet, with no object per row. */
final class BatchEncoder {

  private final List<Column> columns;
  private final List<Vector> vectors;
  private int rowCount;

  BatchEncoder(List<Column> columns, int expectedRowCount) {
    this.columns = columns;
    this.vectors = columns.stream().map(column -> createVector(column, expectedRowCount)).toList();
  }

  private static Vector createVector(Column column, int capacity) {
    Vector vector = new Vector(Layout.of(column.type().kind()));
    vector.resize(capacity);
    vector.resize(0);
    return vector;
  }

  void addBatches(BatchSource source) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      for (int index = 0; index < vectors.size(); index++) {
        vectors.get(index).appendRange(batch.getVector(index), 0, batch.rowCount());
      }
      rowCount += batch.rowCount();
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Writes all rows in the order of {@code sortColumns}. */
  void writeRows(List<Column> sortColumns, int rowGroupRowCount, ParquetEncoder encoder) {
    RowSorter sorter = new RowSorter(rowCount);
    for (Column column : sortColumns.reversed()) {
      sorter.sortByColumn(vectors.get(columns.indexOf(column)), column.type());
    }

    for (int start = 0; start < rowCount; start += rowGroupRowCount) {
      int[] rowIndexes =
          Arrays.copyOfRange(
              sorter.getRowIndexes(), start, Math.min(rowCount, start + rowGroupRowCount));
      encoder.writeRowGroup(
          rowIndexes.length, (target, index) -> copyValues(vectors.get(index), rowIndexes, target));
    }
  }

  private static void copyValues(Vector source, int[] rowIndexes, ColumnBuffer target) {
    ColumnType type = target.getColumn().type();
    boolean hasLongs = source.getLayout() == Layout.LONGS && !target.isBinary();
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
