package dev.lockstep.staging;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Extracts the primary key from rows. Keys are equal as in SQL, so -0.0 equals 0.0. */
final class PrimaryKey {
  private final List<Column> keyColumns;
  private final int[] indexes;

  /** Null unless the rows are those of a table with LATEST BY. */
  private final @Nullable Column latestBy;

  private final int latestByIndex;

  PrimaryKey(TableSchema schema) {
    this(schema.getKeyColumns(), schema.columns(), schema.findLatestByColumn().orElse(null));
  }

  /** Creates the key for rows that hold {@code rowColumns}. */
  PrimaryKey(List<Column> keyColumns, List<Column> rowColumns) {
    this(keyColumns, rowColumns, null);
  }

  private PrimaryKey(List<Column> keyColumns, List<Column> rowColumns, @Nullable Column latestBy) {
    this.latestBy = latestBy;
    this.latestByIndex = latestBy == null ? -1 : rowColumns.indexOf(latestBy);
    this.keyColumns = keyColumns;
    this.indexes = keyColumns.stream().mapToInt(rowColumns::indexOf).toArray();
  }

  /**
   * Keeps the last row of each key, among those with its greatest LATEST BY value. Keeps every row
   * if there is no primary key.
   */
  List<@Nullable Object[]> deduplicate(List<@Nullable Object[]> rows) {
    if (keyColumns.isEmpty()) {
      return rows;
    }
    Map<List<Value>, @Nullable Object[]> rowsByKey = LinkedHashMap.newLinkedHashMap(rows.size());
    for (@Nullable Object[] row : rows) {
      rowsByKey.merge(
          extractKey(row),
          row,
          (earlier, later) ->
              latestBy != null && extractLatestBy(earlier).compareTo(extractLatestBy(later)) > 0
                  ? earlier
                  : later);
    }
    return new ArrayList<>(rowsByKey.values());
  }

  private Value extractLatestBy(@Nullable Object[] row) {
    return Value.of(requireNonNull(latestBy).type(), requireNonNull(row[latestByIndex]));
  }

  /** Returns the rows that {@link #deduplicate} would keep, in its order. */
  int[] selectLastRows(List<ColumnBuffer> buffers) {
    int rowCount = buffers.getFirst().getRowCount();
    RowOrder order = new RowOrder(rowCount);
    order.sortRows(IntStream.of(indexes).mapToObj(buffers::get).toList());
    ColumnBuffer values = latestBy == null ? null : buffers.get(latestByIndex);
    int[] rows = order.getRows();
    int[] keptByFirstRow = new int[rowCount];
    Arrays.fill(keptByFirstRow, -1);
    for (int index = 0, firstRow = 0; index < rowCount; index++) {
      firstRow = order.equalsPrevious(index) ? firstRow : rows[index];
      int kept = keptByFirstRow[firstRow];
      if (kept < 0
          || values == null
          || values.getValue(kept).compareTo(values.getValue(rows[index])) <= 0) {
        keptByFirstRow[firstRow] = rows[index];
      }
    }
    return IntStream.of(keptByFirstRow).filter(row -> row >= 0).toArray();
  }

  Optional<KeyHashes> hashColumns(List<ColumnBuffer> buffers) {
    return hashKeys(buffers.getFirst().getRowCount(), row -> extractKey(buffers, row));
  }

  Optional<KeyHashes> hashKeys(List<@Nullable Object[]> rows) {
    return hashKeys(rows.size(), row -> extractKey(rows.get(row)));
  }

  private Optional<KeyHashes> hashKeys(int rowCount, IntFunction<List<Value>> keys) {
    return keyColumns.isEmpty() || rowCount > KeyHashes.MAX_COUNT
        ? Optional.empty()
        : KeyHashes.of(IntStream.range(0, rowCount).map(row -> KeyHashes.hashKey(keys.apply(row))));
  }

  // Key columns hold no NULL, so a row's index is also that of its values.
  private List<Value> extractKey(List<ColumnBuffer> buffers, int row) {
    Value[] key = new Value[indexes.length];
    for (int i = 0; i < key.length; i++) {
      key[i] = buffers.get(indexes[i]).getValue(row);
    }
    return List.of(key);
  }

  private List<Value> extractKey(@Nullable Object[] row) {
    Value[] key = new Value[indexes.length];
    for (int i = 0; i < key.length; i++) {
      key[i] = Value.of(keyColumns.get(i).type(), requireNonNull(row[indexes[i]]));
    }
    return List.of(key);
  }
}
