package dev.lockstep.cli.javaclient;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.staging.RowSource;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads TPC-H through the client into a cluster, and compares its queries with plain DuckDB. */
class TpchClientTest extends JavaClientTestBase {
  private static final double SCALE_FACTOR = 0.01;
  private static final int QUERY_COUNT = 22;
  private static final Map<String, String> PRIMARY_KEYS =
      Map.of(
          "orders", "o_orderkey",
          "customer", "c_custkey",
          "partsupp", "ps_partkey, ps_suppkey");

  /** The copied orders get other prices, because SQL leaves the order of ties undefined. */
  private static final List<String> REFRESH_STATEMENTS =
      List.of(
          "INSERT INTO tpch.orders SELECT * REPLACE (o_orderkey + 1000000 AS o_orderkey,"
              + " o_totalprice + 1 AS o_totalprice)"
              + " FROM tpch.orders WHERE o_orderkey % 5 = 0",
          "INSERT INTO tpch.lineitem SELECT * REPLACE (l_orderkey + 1000000 AS l_orderkey,"
              + " l_extendedprice + 1 AS l_extendedprice)"
              + " FROM tpch.lineitem WHERE l_orderkey % 5 = 0",
          "DELETE FROM tpch.lineitem WHERE l_orderkey IN"
              + " (SELECT o_orderkey FROM tpch.orders WHERE o_custkey % 7 = 0)",
          "DELETE FROM tpch.orders WHERE o_custkey % 7 = 0",
          "UPDATE tpch.partsupp SET ps_supplycost = ps_supplycost + 1 WHERE ps_availqty < 2000");

  @TempDir Path directory;

  @Test
  void matchesPlainDuckDbBeforeAndAfterInsertsAndDeletes() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement oracle = connection.createStatement()) {
      // As on the nodes. These passes change how an average is rounded.
      oracle.execute(
          "SET disabled_optimizers = 'statistics_propagation,aggregate_function_rewriter'");
      List<String> definitions = listDefinitions();
      executeOnBoth("define", definitions, oracle);
      client.runTransaction(
          "load",
          transaction -> TpchTable.getTables().forEach(table -> loadTable(table, transaction)));
      for (TpchTable<?> table : TpchTable.getTables()) {
        oracle.execute(
            "COPY tpch.%s FROM %s (DELIMITER '|', HEADER false)"
                .formatted(table.getTableName(), SqlLiterals.quote(getFile(table).toString())));
      }
      List<List<String>> resultsBefore = compareQueries(oracle);

      executeOnBoth("refresh", REFRESH_STATEMENTS, oracle);

      assertThat(compareQueries(oracle)).isNotEqualTo(resultsBefore);
    }
  }

  private static List<String> listDefinitions() {
    List<String> statements = new ArrayList<>(List.of("CREATE SCHEMA tpch"));
    for (TpchTable<?> table : TpchTable.getTables()) {
      List<String> elements =
          new ArrayList<>(Lists.transform(table.getColumns(), TpchClientTest::defineColumn));
      if (PRIMARY_KEYS.containsKey(table.getTableName())) {
        elements.add("PRIMARY KEY (" + PRIMARY_KEYS.get(table.getTableName()) + ")");
      }
      statements.add(
          "CREATE TABLE tpch.%s (%s)".formatted(table.getTableName(), String.join(", ", elements)));
    }
    // In a view, the queries' unqualified table names resolve in the view's dataset.
    for (int number = 1; number <= QUERY_COUNT; number++) {
      statements.add("CREATE VIEW tpch.q%d AS %s".formatted(number, readQuery(number)));
    }
    return statements;
  }

  private static String defineColumn(TpchColumn<?> column) {
    String baseType = column.getType().getBase().name();
    return column.getColumnName()
        + " "
        + Map.of("IDENTIFIER", "BIGINT", "DOUBLE", "DECIMAL(15,2)")
            .getOrDefault(baseType, baseType);
  }

  /** Query 15 is a script of two statements, whose view becomes a common table expression. */
  private static String readQuery(int number) {
    try {
      return Resources.toString(
              Resources.getResource(TpchTable.class, "queries/q" + number + ".sql"), UTF_8)
          .replaceFirst("(?is)CREATE OR REPLACE VIEW (\\w+) AS([^;]*);", "WITH $1 AS ($2)");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <E extends TpchEntity> void loadTable(TpchTable<E> table, Transaction transaction) {
    Iterable<String> lines =
        Iterables.transform(
            table.createGenerator(SCALE_FACTOR, 1, 1),
            entity -> entity.toLine().replaceFirst("\\|$", ""));
    try {
      Files.write(getFile(table), lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    RowSource rows =
        MemoryRows.of(
            Lists.transform(table.getColumns(), TpchColumn::getColumnName),
            Iterables.transform(lines, line -> line.split("\\|", -1)));
    if (PRIMARY_KEYS.containsKey(table.getTableName())) {
      transaction.upsert("tpch." + table.getTableName(), rows);
    } else {
      transaction.append("tpch." + table.getTableName(), rows);
    }
  }

  private Path getFile(TpchTable<?> table) {
    return directory.resolve(table.getTableName() + ".csv");
  }

  private static void executeOnBoth(String key, List<String> statements, Statement oracle)
      throws SQLException {
    client.runTransaction(key, transaction -> statements.forEach(transaction::executeSql));
    for (String sql : statements) {
      oracle.execute(sql);
    }
  }

  /** Compares rows as text, which is independent of how each client represents a type. */
  private static List<List<String>> compareQueries(Statement oracle) throws SQLException {
    List<List<String>> results = new ArrayList<>();
    for (int number = 1; number <= QUERY_COUNT; number++) {
      String sql = "SELECT concat_ws('|', *COLUMNS(*)) FROM tpch.q" + number;
      List<String> expected = new ArrayList<>();
      try (ResultSet rows = oracle.executeQuery(sql)) {
        while (rows.next()) {
          expected.add(rows.getString(1));
        }
      }
      assertThat(client.query(Query.of(sql)).getRows())
          .map(List::getFirst)
          .as(sql)
          .isEqualTo(expected);
      results.add(expected);
    }
    return results;
  }
}
