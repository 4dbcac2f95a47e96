package dev.lockstep.staging;

import dev.lockstep.common.ComputeThreads;
import dev.lockstep.format.change.ColumnHashes;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.RowOrder;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a staged file of one row group. It is the one that compaction will give the rows,
 * which is cheapest to establish while they fit the processor's cache. See journal/row-cost.md.
 *
 * @param lookupColumnId not asked for a small file, or for a table with clustering
 */
record StagingOrder(TableSchema schema, Supplier<Optional<Integer>> lookupColumnId) {
  /** A query reads a smaller file whole in any order. */
  private static final int MIN_SORTED_ROW_COUNT = 2_048;

  /** A smaller file is not worth a lookup of the table's policies. */
  private static final int MIN_LOOKUP_ROW_COUNT = 128;

  private static final Set<TypeKind> HASHED_KINDS =
      EnumSet.of(
          TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.UUID, TypeKind.VARCHAR);

  private static final int MAX_HASHED_VALUE_COUNT = 2_048;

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

  Optional<ColumnHashes> hashBuffers(List<ColumnBuffer> buffers) {
    return hashLookupValues(
        buffers.getFirst().getRowCount(), column -> buffers.get(schema.columns().indexOf(column)));
  }

  Optional<ColumnHashes> hashRows(List<@Nullable Object[]> rows) {
    return hashLookupValues(rows.size(), column -> copyColumn(rows, column));
  }

  /**
   * Hashes the values of the column that deletes and reads most likely fix. Returns empty if there
   * are too many, or one that the file's bounds show as well.
   */
  private Optional<ColumnHashes> hashLookupValues(
      int rowCount, Function<Column, ColumnBuffer> columns) {
    Optional<Integer> columnId = schema.clustering().stream().findFirst();
    if (columnId.isEmpty() && rowCount >= MIN_LOOKUP_ROW_COUNT) {
      columnId = lookupColumnId.get();
    }
    Column column = columnId.flatMap(schema::findColumn).orElse(schema.columns().getFirst());
    if (!HASHED_KINDS.contains(column.type().kind())) {
      return Optional.empty();
    }
    return columns
        .apply(column)
        .findDistinctValues(MAX_HASHED_VALUE_COUNT)
        .filter(values -> values.getValueCount() > 1)
        .flatMap(
            values ->
                KeyHashes.of(
                    IntStream.range(0, values.getValueCount())
                        .map(index -> KeyHashes.hashKey(List.of(values.getValue(index))))))
        .map(hashes -> new ColumnHashes(column.id(), hashes));
  }

  void sortBuffers(List<ColumnBuffer> buffers, RowOrder order) {
    List<ColumnBuffer> keys =
        listColumns(order.getRows().length).stream()
            .map(schema.columns()::indexOf)
            .map(buffers::get)
            .toList();
    ComputeThreads.runTask(order.getRows().length, buffers.size(), () -> order.sortRows(keys));
  }

  private ColumnBuffer copyColumn(List<@Nullable Object[]> rows, Column column) {
    int index = schema.columns().indexOf(column);
    ColumnBuffer values = new ColumnBuffer(column, rows.size());
    rows.forEach(row -> values.addObject(row[index]));
    return values;
  }

  List<@Nullable Object[]> sortRows(List<@Nullable Object[]> rows) {
    List<ColumnBuffer> keys =
        listColumns(rows.size()).stream().map(column -> copyColumn(rows, column)).toList();
    if (keys.isEmpty()) {
      return rows;
    }
    RowOrder order = new RowOrder(rows.size());
    order.sortRows(keys);
    return IntStream.of(order.getRows()).mapToObj(rows::get).toList();
  }
}
