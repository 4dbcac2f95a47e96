package dev.lockstep.staging;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.RowOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a staged file of one row group. It is the one that compaction will give the rows,
 * which is cheapest to establish while they fit the processor's cache. See journal/row-cost.md.
 *
 * @param lookupColumnId asked only for a large file of a table without clustering or primary key
 */
record StagingOrder(TableSchema schema, Supplier<Optional<Integer>> lookupColumnId) {
  /** A query reads a smaller file whole in any order. */
  private static final int MIN_SORTED_ROW_COUNT = 2_048;

  /** Returns no column if a file of {@code rowCount} rows keeps the order of its input. */
  List<Column> listColumns(int rowCount) {
    if (rowCount < MIN_SORTED_ROW_COUNT) {
      return List.of();
    }
    if (schema.hasPrimaryKey() || !schema.clustering().isEmpty()) {
      return schema.getSortColumns();
    }
    return lookupColumnId
        .get()
        .flatMap(schema::findColumn)
        .map(first -> Stream.concat(Stream.of(first), schema.getSortColumns().stream()))
        .map(columns -> columns.distinct().toList())
        .orElse(List.of());
  }

  void sortBuffers(List<ColumnBuffer> buffers, RowOrder order) {
    order.sortRows(
        listColumns(order.getRows().length).stream()
            .map(schema.columns()::indexOf)
            .map(buffers::get)
            .toList());
  }

  List<@Nullable Object[]> sortRows(List<@Nullable Object[]> rows) {
    List<ColumnBuffer> keys = new ArrayList<>();
    for (Column column : listColumns(rows.size())) {
      int index = schema.columns().indexOf(column);
      ColumnBuffer values = new ColumnBuffer(column, rows.size());
      rows.forEach(row -> values.addObject(row[index]));
      keys.add(values);
    }
    if (keys.isEmpty()) {
      return rows;
    }
    RowOrder order = new RowOrder(rows.size());
    order.sortRows(keys);
    return IntStream.of(order.getRows()).mapToObj(rows::get).toList();
  }
}
