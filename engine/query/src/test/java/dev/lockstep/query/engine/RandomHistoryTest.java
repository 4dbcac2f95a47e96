package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.child.Jdbc;
import dev.lockstep.duckdb.child.RowReader;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.sql.SqlLiterals;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Applies seeded random commits to the warehouse and to a plain DuckDB table, and compares random
 * reads of current and old versions through every read path.
 */
class RandomHistoryTest extends EngineTestBase {
  private static final String TABLE = "f.t";
  private static final int COMMIT_COUNT = 60;
  private static final List<Object> DOUBLES =
      Arrays.asList(null, Double.NaN, -0.0, 0.0, 1.5, Double.NEGATIVE_INFINITY);
  private static final List<Object> STRINGS =
      Arrays.asList(null, "", "a", "é", "\uD83D\uDE00", "z".repeat(50) + "1", "z".repeat(50) + "2");

  private record Version(Snapshot snapshot, String expectedTable) {}

  private Random random;
  private Connection model;
  private boolean keyed;
  private boolean widened;

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void matchesASerialModel(long seed, boolean hasPrimaryKey) throws Exception {
    random = new Random(seed);
    keyed = hasPrimaryKey;
    DuckDbQueryEngine heapEngine = openEngine(config -> config);
    List<DuckDbQueryEngine> readers =
        List.of(engine, heapEngine, openEngine(config -> config.setPruningEnabled(false)));
    warehouse.createTable(
        TABLE,
        "k INTEGER, n INTEGER, d DOUBLE, s VARCHAR",
        keyed ? new String[] {"k"} : new String[0]);
    List<Version> versions = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      model = connection;
      Jdbc.execute(model, "CREATE TABLE t (k INTEGER, n BIGINT, d DOUBLE, s VARCHAR)");
      for (int i = 0; i < COMMIT_COUNT; i++) {
        commitRandomChange();
        Jdbc.execute(model, "CREATE TABLE v" + i + " AS FROM t");
        versions.add(new Version(warehouse.getSnapshot(), "v" + i));
        // Skipping reads makes a reader apply several commits at once.
        if (random.nextBoolean()) {
          checkRead(readers, versions.getLast(), "true");
          checkRead(readers, versions.getLast(), createPredicate());
          checkRead(readers, versions.get(Math.max(0, i - random.nextInt(10))), createPredicate());
          awaitBackgroundWork(heapEngine);
        }
      }
    }
    assertThat(heapEngine.getMetrics().scanCount()).isPositive();
  }

  private void checkRead(List<DuckDbQueryEngine> readers, Version version, String predicate)
      throws SQLException {
    String sql = "SELECT k, n::BIGINT, d + 0, s FROM %s WHERE " + predicate + " ORDER BY ALL";
    RowBatch expected =
        new RowReader(model, sql.replace("%s", version.expectedTable()), Long.MAX_VALUE)
            .readAllRows();
    for (DuckDbQueryEngine reader : readers) {
      QueryResult result =
          reader.execute(
              QueryContext.of(version.snapshot(), AccessPolicy.ALLOW_ALL),
              sql.replace("%s", TABLE),
              List.of());
      assertThat(format(result.readAllRows()).replace("-0.0", "0.0"))
          .as(
              "reader %d, %s, WHERE %s",
              readers.indexOf(reader), version.expectedTable(), predicate)
          .isEqualTo(format(expected.rows()).replace("-0.0", "0.0"));
    }
  }

  private void commitRandomChange() throws SQLException {
    switch (random.nextInt(25)) {
      case 0, 1 -> warehouse.compact(engine, TABLE);
      case 2 -> {
        warehouse.changeColumn(TABLE, "n", "n", "BIGINT");
        widened = true;
      }
      case 3 -> {
        warehouse.dropColumn(TABLE, "s");
        warehouse.addColumn(TABLE, "s", "VARCHAR");
        Jdbc.execute(model, "UPDATE t SET s = NULL");
      }
      default -> {
        List<EntryContent> contents = new ArrayList<>();
        for (int i = random.nextInt(3); i >= 0; i--) {
          contents.add(createRandomEntry());
        }
        warehouse.write(TABLE, contents.toArray(EntryContent[]::new));
      }
    }
  }

  private EntryContent createRandomEntry() throws SQLException {
    int kind = random.nextInt(10);
    if (kind < 2) {
      String predicate =
          random.nextBoolean()
              ? "k = " + random.nextInt(35)
              : createPredicate() + " AND " + createPredicate();
      Jdbc.execute(model, "DELETE FROM t WHERE " + predicate);
      return bindDelete(TABLE, predicate);
    }
    int firstKey = random.nextInt(30);
    List<Object[]> rows =
        IntStream.rangeClosed(firstKey, firstKey + random.nextInt(5))
            .mapToObj(this::createRow)
            .toList();
    if (kind == 2) {
      List<Object[]> deleted = keyed ? rows : chooseExistingRows(rows);
      for (Object[] row : deleted) {
        Jdbc.execute(
            model,
            keyed
                ? "DELETE FROM t WHERE k = " + row[0]
                : "DELETE FROM t WHERE (k, n, d, s) IS NOT DISTINCT FROM " + renderRow(row));
      }
      return warehouse.stageEqualityDelete(
          TABLE, keyed ? rows.stream().map(row -> row(row[0])).toList() : deleted);
    }
    for (Object[] row : rows) {
      Jdbc.execute(
          model,
          (keyed ? "DELETE FROM t WHERE k = " + row[0] + ";" : "")
              + "INSERT INTO t VALUES "
              + renderRow(row));
    }
    return warehouse.stageRows(TABLE, rows);
  }

  private List<Object[]> chooseExistingRows(List<Object[]> others) throws SQLException {
    String sql =
        "SELECT k, n::%s, d, s FROM t WHERE k %% 5 = %d"
            .formatted(widened ? "BIGINT" : "INTEGER", random.nextInt(5));
    return Stream.concat(
            new RowReader(model, sql, Long.MAX_VALUE)
                .readAllRows().rows().stream().map(List::toArray),
            others.stream())
        .toList();
  }

  private static String renderRow(Object[] row) {
    return "(" + String.join(", ", SqlLiterals.renderAll(Arrays.asList(row))) + ")";
  }

  private Object[] createRow(int key) {
    int number = random.nextInt(10);
    Object n = widened ? (Object) (number == 9 ? 1L << 40 : number) : (Object) number;
    return row(key, number == 0 ? null : n, choose(DOUBLES), choose(STRINGS));
  }

  private String createPredicate() {
    String operator = choose(List.of("=", "<", "<=", ">", ">=", "<>"));
    return switch (random.nextInt(8)) {
      case 0 -> "k %s %d".formatted(operator, random.nextInt(35));
      case 1 -> "%d.5 %s n".formatted(random.nextInt(10), operator);
      case 2 -> "d %s %s".formatted(operator, SqlLiterals.render(choose(DOUBLES)));
      case 3 -> "s %s %s".formatted(operator, SqlLiterals.render(choose(STRINGS)));
      case 4 -> choose(List.of("n", "d", "s")) + choose(List.of(" IS NULL", " IS NOT NULL"));
      case 5 -> "n IN (%d, %d)".formatted(random.nextInt(10), random.nextInt(10));
      case 6 -> "k BETWEEN %d AND %d".formatted(random.nextInt(20), random.nextInt(35));
      default ->
          "(" + createPredicate() + choose(List.of(" OR ", " AND ")) + createPredicate() + ")";
    };
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
