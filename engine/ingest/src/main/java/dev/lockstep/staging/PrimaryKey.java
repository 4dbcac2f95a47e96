package dev.lockstep.staging;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Extracts the primary key from rows. Keys are equal as in SQL, so -0.0 equals 0.0. */
final class PrimaryKey {
  private final List<Column> keyColumns;
  private final int[] indexes;

  PrimaryKey(TableSchema schema) {
    this(schema.getKeyColumns(), schema.columns());
  }

  /** Creates the key for rows that hold {@code rowColumns}. */
  PrimaryKey(List<Column> keyColumns, List<Column> rowColumns) {
    this.keyColumns = keyColumns;
    this.indexes = keyColumns.stream().mapToInt(rowColumns::indexOf).toArray();
  }

  /** Keeps the last row of each key. Keeps every row if there is no primary key. */
  List<@Nullable Object[]> deduplicate(List<@Nullable Object[]> rows) {
    if (keyColumns.isEmpty()) {
      return rows;
    }
    Map<List<Value>, @Nullable Object[]> rowsByKey = LinkedHashMap.newLinkedHashMap(rows.size());
    rows.forEach(row -> rowsByKey.put(extractKey(row), row));
    return new ArrayList<>(rowsByKey.values());
  }

  Optional<KeyHashes> hashKeys(List<@Nullable Object[]> rows) {
    return keyColumns.isEmpty() || rows.size() > KeyHashes.MAX_COUNT
        ? Optional.empty()
        : KeyHashes.of(rows.stream().mapToInt(row -> KeyHashes.hashKey(extractKey(row))));
  }

  private List<Value> extractKey(@Nullable Object[] row) {
    Value[] key = new Value[indexes.length];
    for (int i = 0; i < key.length; i++) {
      key[i] = Value.of(keyColumns.get(i).type(), requireNonNull(row[indexes[i]]));
    }
    return List.of(key);
  }
}
