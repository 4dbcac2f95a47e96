package dev.lockstep.iceberg.export;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.metadata.ParquetFooter;
import java.util.List;

/**
 * Finds the files that PyIceberg filters wrongly after a column has been widened. It converts a
 * filter's literal to the type of each file: it rounds a DOUBLE, fails on a longer DECIMAL, and
 * clamps a BIGINT or takes its comparison for true, even on NULL.
 */
final class WidenedColumns {
  private WidenedColumns() {}

  static boolean isAffected(TableSchema schema, DataFile file, ParquetFooter footer) {
    return schema.columns().stream()
        .filter(column -> needsExactType(column, file))
        .anyMatch(
            column ->
                footer.getColumns().stream()
                    .filter(fileColumn -> fileColumn.getName().equals(column.getPhysicalName()))
                    .anyMatch(fileColumn -> !fileColumn.hasTypeOf(column)));
  }

  private static boolean needsExactType(Column column, DataFile file) {
    return file.columnIds().contains(column.id())
        && switch (column.type().kind()) {
          case DOUBLE, DECIMAL -> true;
          case BIGINT ->
              Filter.or(
                      List.of(
                          new Filter.IsNull(column.id()),
                          Filter.equalTo(column.id(), Value.ofLong(Integer.MIN_VALUE)),
                          Filter.equalTo(column.id(), Value.ofLong(Integer.MAX_VALUE))))
                  .mayMatch(file.bounds());
          default -> false;
        };
  }
}
