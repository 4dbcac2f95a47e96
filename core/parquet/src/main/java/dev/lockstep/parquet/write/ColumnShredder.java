package dev.lockstep.parquet.write;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shreds the nested columns of one row group, which it must get in order. Not thread-safe. */
final class ColumnShredder {
  private final boolean isEnabled;
  private final Map<Integer, ShreddedColumn> parentsById;

  ColumnShredder(List<Column> columns, EncodingProfile profile) {
    this.isEnabled = writesGroups(columns, profile);
    this.parentsById = isEnabled ? new HashMap<>() : Map.of();
  }

  /**
   * Returns whether a file has standard Parquet groups. One that only Lockstep reads has a flat
   * column for each leaf, with lists as binary values, which costs its writer and readers less.
   */
  static boolean writesGroups(List<Column> columns, EncodingProfile profile) {
    return profile != EncodingProfile.FAST && LeafColumns.formNestedColumns(columns);
  }

  /** Returns null for a column that is written flat. */
  @Nullable ShreddedColumn shredColumn(ColumnBuffer values) {
    Column column = values.getColumn();
    if (!isEnabled || !column.isNested()) {
      return null;
    }
    Column parent = column.parent();
    if (parent == null) {
      parentsById.clear();
    }
    ShreddedColumn shredded =
        new ShreddedColumn(values, parent == null ? null : parentsById.get(parent.id()));
    if (column.role() != Column.Role.VALUE) {
      parentsById.put(column.id(), shredded);
    }
    return shredded;
  }
}
