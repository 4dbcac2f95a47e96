package dev.lockstep.postgres.session;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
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
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a transaction's table by primary key. */
record StoredRows(QueryEngine engine, QueryContext context, Transaction transaction, Table table) {
  private static final int KEYS_PER_QUERY = 256;

  /** Passes on the rows with {@code keys}, and those that combine their columns' values. */
  void readRows(Collection<List<Object>> keys, Consumer<List<@Nullable Object>> consumer) {
    List<Column> keyColumns = table.getSchema().getKeyColumns();
    String sql =
        IntStream.range(0, keyColumns.size())
            .mapToObj(index -> renderCondition(keyColumns.get(index), index * KEYS_PER_QUERY))
            .collect(joining(" AND ", "SELECT * FROM " + table.getName().toSql() + " WHERE ", ""));
    for (List<List<Object>> part : Iterables.partition(keys, KEYS_PER_QUERY)) {
      List<Object> parameters = new ArrayList<>();
      // Keys repeat to fill the lists, so that all queries have one text and one cached plan.
      for (int index = 0; index < keyColumns.size() * KEYS_PER_QUERY; index++) {
        parameters.add(part.get(index % KEYS_PER_QUERY % part.size()).get(index / KEYS_PER_QUERY));
      }
      try (QueryResult result = engine.execute(context, sql, parameters)) {
        for (var row = result.readRow(); row != null; row = result.readRow()) {
          consumer.accept(row);
        }
      }
    }
  }

  private static String renderCondition(Column column, int precedingParameterCount) {
    return IntStream.rangeClosed(1, KEYS_PER_QUERY)
        .mapToObj(number -> "$" + (precedingParameterCount + number))
        .collect(joining(", ", Identifiers.quote(column.name()) + " IN (", ")"));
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
