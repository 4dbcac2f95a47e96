package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.child.Jdbc;
import dev.lockstep.duckdb.child.RowReader;
import dev.lockstep.query.QueryResult;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.Test;

/** Runs the generator library's 22 queries on its data, here and on plain DuckDB. */
class TpchTest extends EngineTestBase {
  private static final double SCALE_FACTOR = 0.01;
  private static final int ROWS_PER_FILE = 8_000;

  @Test
  void matchesPlainDuckDbBeforeAndAfterDeletes() throws Exception {
    try (Connection plain = DriverManager.getConnection("jdbc:duckdb:")) {
      // As in the engine. This pass changes how an average is rounded.
      Jdbc.execute(plain, "SET disabled_optimizers = 'aggregate_function_rewriter'");
      for (TpchTable<?> table : TpchTable.getTables()) {
        loadTable(table, plain);
      }
      compareQueries(plain);
      writeLegacyDelete("tpch.lineitem", "c1 % 7 = 0");
      Jdbc.execute(plain, "DELETE FROM lineitem WHERE l_orderkey % 7 = 0");
      delete("tpch.orders", "o_orderdate < DATE '1992-06-01'");
      Jdbc.execute(plain, "DELETE FROM orders WHERE o_orderdate < DATE '1992-06-01'");
      engine = openEngine(config -> config);
      compareQueries(plain);
    }
  }

  private void compareQueries(Connection plain) throws Exception {
    for (int number = 1; number <= 22; number++) {
      String sql = readQuery(number);
      RowBatch expected = new RowReader(plain, sql, Long.MAX_VALUE).readAllRows();
      QueryResult result =
          engine.execute(
              createContext().toBuilder().setDefaultDataset("tpch").build(), sql, List.of());
      assertThat(result.getStats().getExecutor()).as(sql).isEqualTo("java");
      assertThat(result.getColumns()).as(sql).isEqualTo(expected.columns());
      assertThat(result.readAllRows()).as(sql).isEqualTo(expected.rows());
      awaitBackgroundWork(engine);
    }
  }

  private static String readQuery(int number) throws IOException {
    String sql =
        Resources.toString(
            Resources.getResource("io/trino/tpch/queries/q%d.sql".formatted(number)),
            StandardCharsets.UTF_8);
    // Query 15 creates a view first.
    return sql.replaceAll("(?is)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
  }

  private <E extends TpchEntity> void loadTable(TpchTable<E> table, Connection plain)
      throws SQLException {
    String name = "tpch." + table.getTableName();
    String columns =
        table.getColumns().stream()
            .map(column -> column.getColumnName() + " " + getType(column))
            .collect(joining(", "));
    warehouse.createTable(name, columns);
    Jdbc.execute(plain, "CREATE TABLE " + table.getTableName() + " (" + columns + ")");
    try (DuckDBAppender appender =
        ((DuckDBConnection) plain).createAppender(table.getTableName())) {
      for (List<E> entities :
          Iterables.partition(table.createGenerator(SCALE_FACTOR, 1, 1), ROWS_PER_FILE)) {
        List<Object[]> rows =
            entities.stream()
                .map(
                    entity ->
                        table.getColumns().stream()
                            .map(column -> getValue(column, entity))
                            .toArray())
                .toList();
        warehouse.write(name, warehouse.stageRows(name, rows));
        for (Object[] row : rows) {
          appendRow(appender, row);
        }
      }
    }
  }

  private static void appendRow(DuckDBAppender appender, Object[] row) throws SQLException {
    appender.beginRow();
    for (Object value : row) {
      switch (value) {
        case Long number -> appender.append(number);
        case BigDecimal decimal -> appender.append(decimal);
        case LocalDate date -> appender.append(date);
        default -> appender.append((String) value);
      }
    }
    appender.endRow();
  }

  private static String getType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER, INTEGER -> "BIGINT";
      case DOUBLE -> "DECIMAL(15,2)";
      case DATE -> "DATE";
      case VARCHAR -> "VARCHAR";
    };
  }

  private static <E extends TpchEntity> Object getValue(TpchColumn<E> column, E entity) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> column.getIdentifier(entity);
      case INTEGER -> (long) column.getInteger(entity);
      case DOUBLE -> BigDecimal.valueOf(column.getDouble(entity)).setScale(2, RoundingMode.HALF_UP);
      case DATE -> LocalDate.ofEpochDay(column.getDate(entity));
      case VARCHAR -> column.getString(entity);
    };
  }
}
