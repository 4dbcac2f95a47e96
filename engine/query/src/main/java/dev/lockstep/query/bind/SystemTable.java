package dev.lockstep.query.bind;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rows about the warehouse itself, which are computed while a statement is bound.
 *
 * @param deferredRows further rows, which are computed only if the statement runs
 */
record SystemTable(
    List<Column> columns,
    List<List<@Nullable Object>> rows,
    Iterable<List<@Nullable Object>> deferredRows) {
  static final int MAX_ROW_COUNT = 3_000_000;

  /**
   * Returns an empty table. A name that ends in {@code #} declares an INTEGER, any other a VARCHAR.
   */
  static SystemTable declare(String... names) {
    List<Column> columns = new ArrayList<>();
    for (String name : names) {
      TypeKind kind = name.endsWith("#") ? TypeKind.INTEGER : TypeKind.VARCHAR;
      columns.add(new Column(columns.size() + 1, name.replace("#", ""), ColumnType.of(kind), true));
    }
    return new SystemTable(columns, new ArrayList<>(), List.of());
  }

  void addRow(@Nullable Object... values) {
    if (rows.size() == MAX_ROW_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "information_schema has more than %d matching rows; filter on table_schema"
              .formatted(MAX_ROW_COUNT));
    }
    rows.add(Arrays.asList(values));
  }

  Optional<Column> findColumn(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  List<ResultColumn> listResultColumns() {
    return columns.stream()
        .map(column -> new ResultColumn(column.name(), column.type().toString()))
        .toList();
  }

  String render(Execution execution) {
    return execution.registerRowSource(
        RowSource.ofRows(columns, rows.size(), Iterables.concat(rows, deferredRows)));
  }
}
