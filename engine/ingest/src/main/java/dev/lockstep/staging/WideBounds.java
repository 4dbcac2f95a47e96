package dev.lockstep.staging;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the entries of a wide table small. It omits the bounds of measurements and of sparse
 * columns, which rarely prune a file. See journal/wide-tables.md.
 */
final class WideBounds {
  private static final int MAX_NARROW_COLUMN_COUNT = 100;
  private static final int LEADING_COLUMN_COUNT = 32;

  private WideBounds() {}

  static DataFile omitRareBounds(TableSchema schema, DataFile file) {
    List<Column> columns = schema.columns();
    // Missing bounds would otherwise no longer show which statistics were not checked.
    if (columns.size() <= MAX_NARROW_COLUMN_COUNT || !file.listUncheckedColumnIds().isEmpty()) {
      return file;
    }
    Map<Integer, ColumnBounds> kept = new HashMap<>(file.bounds().columns());
    for (Column column : columns.subList(LEADING_COLUMN_COUNT, columns.size())) {
      ColumnBounds bounds = kept.get(column.id());
      if (bounds != null && !ordersRows(schema, column) && isRarelyFiltered(column, bounds)) {
        kept.remove(column.id());
      }
    }
    // A file without any bounds has no exact row count.
    return kept.isEmpty() || kept.size() == file.columnIds().size()
        ? file
        : file.toBuilder().setBounds(new Bounds(kept)).setOmitsBounds(true).build();
  }

  private static boolean ordersRows(TableSchema schema, Column column) {
    return schema.primaryKey().contains(column.id())
        || schema.clustering().contains(column.id())
        || schema.properties().latestByColumnId() == column.id();
  }

  private static boolean isRarelyFiltered(Column column, ColumnBounds bounds) {
    return switch (column.type().kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> false;
      case FLOAT, DOUBLE, JSON, BLOB, LIST, STRUCT, MAP -> true;
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL, VARCHAR, UUID -> bounds.hasNulls();
    };
  }
}
