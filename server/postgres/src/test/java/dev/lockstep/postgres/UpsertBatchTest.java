package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares batches with separate executions of their rows. */
class UpsertBatchTest extends EndpointTestBase {
  private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, ts int NOT NULL, n int)";
  private static final String UPSERT = "INSERT INTO t VALUES (?, ?, ?) ON CONFLICT (id) DO ";
  private static final String WHOLE_ROW = "UPDATE SET ts = excluded.ts, n = excluded.n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NOTHING",
        WHOLE_ROW,
        WHOLE_ROW + ", id = excluded.id",
        WHOLE_ROW + " WHERE excluded.n > t.n",
        "UPDATE SET ts = excluded.ts",
        "UPDATE SET ts = excluded.ts, n = excluded.ts",
        "UPDATE SET n = coalesce(t.n, 1) * 2 - excluded.n",
        "UPDATE SET id = t.id + 100 * excluded.ts"
      })
  void matchesSeparateExecutionsOfRandomRows(String action) throws SQLException {
    Random random = new Random(action.hashCode());
    for (String options : List.of("", " LATEST BY (ts)")) {
      execute("DROP TABLE IF EXISTS t;" + TABLE + options);
      execute("INSERT INTO t VALUES (0, 3, 50), (2, 5, 10), (4, 1, NULL), (99, 1, 1)");
      List<List<?>> rows = new ArrayList<>();
      for (int index = 0; index < 16; index++) {
        rows.add(
            Arrays.asList(
                random.nextInt(6),
                random.nextInt(7),
                random.nextInt(8) == 0 ? null : random.nextInt(100)));
      }
      assertEquivalent(UPSERT + action, rows);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTHING", WHOLE_ROW, "UPDATE SET ts = excluded.ts"})
  void reportsFirstErrorAlthoughLaterRowReplacesIt(String action) throws SQLException {
    execute(TABLE);
    assertThat(
            assertEquivalent(
                UPSERT + action,
                List.of(
                    List.of(1, 1, 1),
                    List.of(1, 2, 2),
                    Arrays.asList(1, null, 3),
                    List.of(1, 4, 4),
                    Arrays.asList(2, null, 5))))
        .isEqualTo(action.equals("NOTHING") ? 4 : 2);
  }

  @Test
  void undoesEarlierRoundsBeforeItBisects() throws SQLException {
    execute(TABLE);
    List<?> row = List.of(1, 1, 600_000_000);
    assertThat(
            assertEquivalent(
                UPSERT + "UPDATE SET n = t.n + excluded.n", List.of(row, row, row, row, row)))
        .isEqualTo(3);
  }

  static Stream<Arguments> listValues() {
    return Stream.of(
        Arguments.of("smallint", List.of(1L, -32768L, 32768L)),
        Arguments.of("bigint", List.of(" 12", "-9223372036854775808", "1.5")),
        Arguments.of("int", List.of(0.5, 1.5, 2.5)),
        Arguments.of(
            "float8", List.of(-0.0, Double.NaN, Double.MIN_VALUE, Double.NEGATIVE_INFINITY)),
        Arguments.of("real", List.of(0.1f, -0.0f, Float.MAX_VALUE)),
        Arguments.of("boolean", List.of(true, false)),
        Arguments.of(
            "numeric(4,2)",
            List.of(new BigDecimal("1.5"), new BigDecimal("-99.99"), new BigDecimal("100"))),
        Arguments.of("numeric(4,2)", List.of(new BigDecimal("1.005"), BigDecimal.ONE)),
        Arguments.of("text", List.of("", " a'\\ ", "NULL", "é")),
        Arguments.of("varchar(2)", List.of("a", "ab  ", "abc")),
        Arguments.of("json", List.of(" {\"a\":  1.0, \"a\": 2} ", "null", "\"x\"", "{")),
        Arguments.of("bytea", List.of(new byte[0], new byte[] {0, -1})),
        Arguments.of("uuid", List.of(new UUID(-1, 2), new UUID(0, 0))),
        Arguments.of("date", List.of(LocalDate.of(-5, 1, 1), LocalDate.of(20_000, 1, 1))),
        Arguments.of("date", List.of("2026-01-01", "infinity")),
        Arguments.of(
            "timestamp",
            List.of(
                Timestamp.valueOf("2026-03-29 02:30:00.1234567"),
                Timestamp.valueOf("1500-01-01 00:00:00"))),
        Arguments.of("timestamp", List.of("2026-01-01 00:00:00.9999996+05", "20000-01-01 00:00")),
        Arguments.of("timestamptz", List.of("2026-10-25 02:30", "2026-03-29 02:30")),
        Arguments.of(
            "timestamptz",
            List.of(LocalDateTime.of(2026, 1, 1, 0, 0), LocalDateTime.of(2026, 7, 1, 0, 0))),
        Arguments.of(
            "timestamptz",
            List.of(
                OffsetDateTime.parse("2026-01-01T00:00+05:30"),
                OffsetDateTime.parse("1969-12-31T23:59:59.999999Z"))));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void convertsValuesAsSeparateExecutionsDo(String type, List<?> values) throws SQLException {
    execute(
        "SET TimeZone = 'Europe/Berlin'; CREATE TABLE t (id bigint PRIMARY KEY, v " + type + ")");
    assertThat(
            assertEquivalent(
                "INSERT INTO t (v, id) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET v=EXCLUDED.v",
                IntStream.range(0, values.size())
                    .<List<?>>mapToObj(index -> List.of(values.get(index), index))
                    .toList()))
        .isGreaterThanOrEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void checksSkippedValuesAndKeepsStoredOnes(String type, List<?> values) throws SQLException {
    execute(
        "SET TimeZone = 'Europe/Berlin'; CREATE TABLE t (id bigint PRIMARY KEY, v %s, n int)"
            .formatted(type));
    String insert = "INSERT INTO t (id, v) VALUES (?, ?) ON CONFLICT DO NOTHING";
    List<Integer> ids = IntStream.range(0, values.size()).boxed().toList();

    assertEquivalent(insert, Lists.transform(ids, id -> List.of(0, values.get(id))));
    assertEquivalent(insert, Lists.transform(ids, id -> List.of(id, values.get(id))));
    assertThat(
            assertEquivalent(
                "INSERT INTO t (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
                Lists.transform(ids, id -> List.of(id, 7))))
        .isEqualTo(values.size());
  }

  @ParameterizedTest
  @CsvSource({
    "smallint, -1, 2",
    "int, -1, 2",
    "bigint, -1, 2",
    "boolean, false, true",
    "'numeric(4,2)', 1.5, 10",
    "text, ～, 😀",
    "bytea, \\x7f, \\x80",
    "uuid, 7fffffff-0000-0000-0000-000000000000, 80000000-0000-0000-0000-000000000000",
    "date, 1969-12-31, 2026-01-01",
    "timestamp, 2026-01-01 00:00:00.0000006, 2026-01-01 00:00:00.000002",
    "timestamptz, 2026-01-01 01:00+02, 2026-01-01 00:00+00"
  })
  void comparesKeysAndLatestValuesOfEachType(String type, String low, String high)
      throws SQLException {
    execute(
        "CREATE TABLE t (id %1$s, part int, ts %1$s NOT NULL, n int, PRIMARY KEY (part, id)) LATEST BY (ts)"
            .formatted(type));
    String sql = "INSERT INTO t VALUES (?, ?, ?, ?) ON CONFLICT (id, part) DO " + WHOLE_ROW;

    assertThat(executeBatch(sql, List.of(List.of(low, 1, high, 1), List.of(high, 2, low, 2))))
        .containsExactly(1, 1);
    assertThat(
            executeBatch(
                sql,
                List.of(
                    List.of(low, 1, low, 3), List.of(high, 2, high, 4), List.of(low, 2, low, 5))))
        .containsExactly(0, 1, 1);
    assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("1", "4", "5");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void reportsDuplicateKeyOfPlainInsert(int duplicateId) throws SQLException {
    execute(TABLE + "; INSERT INTO t VALUES (9, 9, 9)");
    assertThat(
            assertEquivalent(
                "INSERT INTO t VALUES (?, ?, ?)",
                List.of(List.of(1, 1, 1), List.of(2, 2, 2), List.of(duplicateId, 3, 3))))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM t WHERE id = 1|true",
        "UPDATE t SET n = 7 WHERE id = 599|true",
        "INSERT INTO t VALUES (601, 0, 0)|true",
        "UPDATE t SET n = 7 WHERE id = 2|false",
        "ALTER TABLE t ADD COLUMN extra int|false"
      })
  void conflictsOnlyWithChangesOfItsKeys(String change, boolean conflicts) throws SQLException {
    for (String action : List.of("NOTHING", "UPDATE SET ts = excluded.ts")) {
      execute(
          "DROP TABLE IF EXISTS t;"
              + TABLE
              + "; INSERT INTO t SELECT i, 0, 0 FROM range(600) r(i)");
      execute("BEGIN");
      executeBatch(
          UPSERT + action,
          IntStream.range(0, 310)
              .<List<?>>mapToObj(index -> List.of(2 * index + 1, 1, 1))
              .toList());
      executeInEngine(change);

      if (conflicts) {
        assertSqlState("40001", () -> execute("COMMIT"));
      } else {
        execute("COMMIT");
        assertThat(query("SELECT sum(ts) FROM t"))
            .containsExactly(action.equals("NOTHING") ? "10" : "310");
      }
    }
  }

  /** Debezium's sink casts the parameters of JSON and UUID columns. */
  @ParameterizedTest
  @CsvSource({
    "json, json, '[1.0,  2]', {",
    "json, jsonb, '[1.0,  2]', {",
    "uuid, uuid, 7FFFFFFF-0000-0000-0000-000000000000, x",
    "text, uuid, 7FFFFFFF-0000-0000-0000-000000000000, x"
  })
  void appliesCastsOfParameters(
      String columnType, String castType, String value, String invalidValue) throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, v %s)".formatted(columnType));
    assertThat(
            assertEquivalent(
                "INSERT INTO t VALUES (?, cast(? as %s)) ON CONFLICT (id) DO UPDATE SET v = excluded.v"
                    .formatted(castType),
                List.of(List.of(1, value), List.of(2, value), List.of(3, invalidValue))))
        .isEqualTo(2);
  }

  @Test
  void updatesStoredRowsAboveTheReadLimit() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, n int, v text)");
    execute("INSERT INTO t SELECT i, 0, repeat('x', 500000) FROM range(10) r(i)");

    executeBatch(
        "INSERT INTO t (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        IntStream.range(0, 10).<List<?>>mapToObj(id -> List.of(id, 1)).toList());

    assertThat(query("SELECT sum(n), sum(length(v)) FROM t")).containsExactly("10|5000000");
  }

  /** In a transaction, each statement has its own {@code statement_timestamp()}. */
  @Test
  void runsRowsWithDistinctKeysAsOneStatement() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, ts timestamptz); BEGIN");
    executeBatch(
        "INSERT INTO t VALUES (?, statement_timestamp()) ON CONFLICT (id) DO UPDATE SET ts = excluded.ts",
        IntStream.range(0, 100).<List<?>>mapToObj(List::of).toList());
    assertThat(query("SELECT count(*), count(DISTINCT ts) FROM t")).containsExactly("100|1");
  }

  @Test
  void conflictsWithConcurrentWriteOfItsKey() throws SQLException {
    execute(TABLE);
    execute("BEGIN");
    executeBatch(UPSERT + WHOLE_ROW, List.of(List.of(1, 1, 1), List.of(2, 2, 2)));
    executeInEngine("INSERT INTO t VALUES (2, 9, 9)");
    assertSqlState("40001", () -> execute("COMMIT"));
  }

  @Test
  void replaysKeyedTransactionThatIsBatchedDifferently() throws SQLException {
    execute(TABLE);
    String sql = UPSERT + "UPDATE SET n = t.n + excluded.n";
    List<List<?>> rows = List.of(List.of(1, 1, 1), List.of(2, 1, 2), List.of(1, 1, 4));
    execute("SET lockstep.idempotency_key = 'batch'");
    for (int splitIndex : List.of(1, 2)) {
      execute("BEGIN");
      executeBatch(sql, rows.subList(0, splitIndex));
      executeBatch(sql, rows.subList(splitIndex, rows.size()));
      execute("COMMIT");
    }
    assertThat(query("SELECT n FROM t ORDER BY id")).containsExactly("5", "2");
  }

  /** Compares rows, row counts and the first error. Returns the number of rows before that. */
  private int assertEquivalent(String sql, List<List<?>> rows) throws SQLException {
    List<Integer> expectedCounts = new ArrayList<>();
    List<SQLException> errors = new ArrayList<>();
    execute("BEGIN");
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<?> row : rows) {
        execute("SAVEPOINT previous_row");
        bindRow(statement, row);
        expectedCounts.add(statement.executeUpdate());
      }
    } catch (SQLException e) {
      errors.add(e);
      execute("ROLLBACK TO previous_row");
    }
    List<String> expectedRows = readTable();
    execute("ROLLBACK");

    int rowCount = expectedCounts.size();
    for (SQLException expected : errors) {
      execute("BEGIN");
      assertThatThrownBy(() -> executeBatch(sql, rows))
          .hasMessageContaining("Batch entry " + rowCount + " ")
          .isInstanceOfSatisfying(
              BatchUpdateException.class,
              error -> {
                assertThat(error.getSQLState()).isEqualTo(expected.getSQLState());
                assertThat(error.getNextException().getMessage()).isEqualTo(expected.getMessage());
              });
      execute("ROLLBACK");
    }
    assertThat(executeBatch(sql, rows.subList(0, rowCount))).isEqualTo(expectedCounts);
    assertThat(readTable()).isEqualTo(expectedRows);
    return rowCount;
  }

  /** A prepared query would switch to the binary format, which the driver prints differently. */
  private List<String> readTable() throws SQLException {
    try (var statement = connection.createStatement()) {
      return readRows(statement.executeQuery("SELECT * FROM t ORDER BY id"));
    }
  }

  private List<Integer> executeBatch(String sql, List<List<?>> rows) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<?> row : rows) {
        bindRow(statement, row);
        statement.addBatch();
      }
      return IntStream.of(statement.executeBatch()).boxed().toList();
    }
  }

  private static void bindRow(PreparedStatement statement, List<?> row) throws SQLException {
    for (int index = 0; index < row.size(); index++) {
      statement.setObject(index + 1, row.get(index));
    }
  }
}
