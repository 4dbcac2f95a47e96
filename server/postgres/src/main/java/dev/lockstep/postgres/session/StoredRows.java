package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.TableScan;
import dev.lockstep.transaction.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a transaction's table by primary key. */
record StoredRows(QueryEngine engine, QueryContext context, Transaction transaction, Table table) {
  private static final int KEYS_PER_QUERY = 256;
  private static final int MAX_BYTES = 4 << 20;

  /**
   * Returns the rows with {@code keys}, or empty if they exceed MAX_BYTES.
   *
   * @param isSelected tests the index of a column; the others are NULL, unless they are in the key
   */
  Optional<Map<List<Object>, @Nullable Object[]>> readRows(
      Set<List<Object>> keys, IntPredicate isSelected) {
    List<Column> columns = table.getSchema().columns();
    List<Integer> keyIndexes = listKeyIndexes();
    String select =
        IntStream.range(0, columns.size())
            .mapToObj(
                index ->
                    keyIndexes.contains(index) || isSelected.test(index)
                        ? Identifiers.quote(columns.get(index).name())
                        : "NULL")
            .collect(joining(", ", "SELECT ", " FROM " + table.getName().toSql() + " WHERE "));
    Map<List<Object>, @Nullable Object[]> rowsByKey = new HashMap<>();
    long byteCount = 0;
    for (List<List<Object>> part : Iterables.partition(keys, KEYS_PER_QUERY)) {
      List<Object> parameters = new ArrayList<>();
      String sql = select + renderCondition(part, parameters);
      try (QueryResult result = engine.execute(context, sql, parameters)) {
        for (var row = result.readRow(); row != null; row = result.readRow()) {
          @Nullable Object[] values = row.toArray();
          List<Object> key = selectKey(values, keyIndexes);
          // The condition also matches other combinations of a composite key's values.
          if (keys.contains(key)) {
            byteCount += RowBatch.estimateBytes(row);
            if (byteCount > MAX_BYTES) {
              return Optional.empty();
            }
            rowsByKey.put(key, values);
          }
        }
      }
    }
    return Optional.of(rowsByKey);
  }

  List<Integer> listKeyIndexes() {
    return table.getSchema().getKeyColumns().stream()
        .map(table.getSchema().columns()::indexOf)
        .toList();
  }

  static List<Object> selectKey(@Nullable Object[] row, List<Integer> keyIndexes) {
    return keyIndexes.stream().map(index -> requireNonNull(row[index])).toList();
  }

  /** Keys repeat up to a power of two, so that few texts need a cached plan. */
  private String renderCondition(List<List<Object>> keys, List<Object> parameters) {
    StringJoiner condition = new StringJoiner(" AND ");
    List<Column> keyColumns = table.getSchema().getKeyColumns();
    for (int keyIndex = 0; keyIndex < keyColumns.size(); keyIndex++) {
      StringJoiner list =
          new StringJoiner(", ", Identifiers.quote(keyColumns.get(keyIndex).name()) + " IN (", ")");
      for (int index = 0; index < IntMath.ceilingPowerOfTwo(keys.size()); index++) {
        parameters.add(keys.get(index % keys.size()).get(keyIndex));
        list.add("$" + parameters.size());
      }
      condition.add(list.toString());
    }
    return condition.toString();
  }

  /** Makes the commit depend on exactly the rows with {@code keys}. */
  void recordReads(Collection<List<Object>> keys) {
    for (List<List<Object>> part : Iterables.partition(keys, KEYS_PER_QUERY)) {
      Filter filter = Filter.or(part.stream().map(this::createKeyFilter).toList());
      transaction.recordRowRead(new TableScan(table.getName(), table, filter));
    }
  }

  private Filter createKeyFilter(List<Object> key) {
    List<Filter> ranges = new ArrayList<>();
    for (Column column : table.getSchema().getKeyColumns()) {
      Value value = Value.of(column.type(), key.get(ranges.size()));
      ranges.add(new Filter.Range(column.id(), value, true, value, true));
    }
    return Filter.and(ranges);
  }
}
