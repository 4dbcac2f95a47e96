package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Changes;
import dev.lockstep.client.HttpConfig;
import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.TableDescription;
import dev.lockstep.client.TableDescription.Column;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.input.MemoryRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpOnlyClientTest extends JavaClientTestBase {
  @AutoClose
  private final LockstepHttpClient http =
      LockstepHttpClient.create(HttpConfig.of(config.urls(), config.token()));

  @Test
  void createsAndFillsTableInOneCommit() {
    BigDecimal amount = new BigDecimal("1234567890123456789012.34");
    Instant time = Instant.parse("2027-01-07T12:00:00.000001Z");
    LocalDate date = LocalDate.of(1969, 7, 20);
    byte[] bytes = {0, -1};
    Changes changes =
        new Changes()
            .executeSql(
                "CREATE TABLE fleet.\"a/b\" (a TEXT PRIMARY KEY, b DECIMAL(30,2), c TIMESTAMPTZ, d DATE, e BLOB, f DOUBLE)")
            .upsertRows(
                "fleet.a/b",
                List.of(
                    Map.of(
                        "a", "😀", "b", amount, "c", time, "d", date, "e", bytes, "f", Double.NaN),
                    Map.of("a", "deleted")))
            .deleteRows("fleet.a/b", "a = 'deleted'");

    long version = http.commitChanges("values", changes);

    assertThat(http.query(Query.of("FROM fleet.\"a/b\"").atVersion(version)).getRows())
        .map(List::toArray)
        .containsExactly(new Object[] {"😀", amount, time, date, bytes, Double.NaN});
    TableDescription table = http.describeTable("fleet", "a/b");
    assertThat(table.primaryKey()).containsExactly("a");
    assertThat(table.columns())
        .startsWith(new Column("a", "VARCHAR", false), new Column("b", "DECIMAL(30,2)", true));
  }

  @ParameterizedTest
  @ValueSource(
      floats = {0.1f, 7.038531e-26f, 3e10f, -0f, Float.MAX_VALUE, Float.MIN_VALUE, Float.NaN})
  void returnsTheExactValueOfAFloat(float value) {
    String table = createTable("a FLOAT");
    http.commitChanges(table, new Changes().appendRows(table, List.of(Map.of("a", value))));

    Object result = http.query(Query.of("FROM " + table)).getRows().get(0).get(0);

    assertThat(result).isEqualTo((double) value);
    http.commitChanges(
        table + "-copies",
        new Changes()
            .appendRows(table, List.of(Map.of("a", result)))
            .executeSql("INSERT INTO " + table + " VALUES ($1)", result));
    client.runTransaction(
        table + "-staged",
        transaction -> transaction.append(table, MemoryRows.of(List.of(Map.of("a", result)))));
    assertThat(client.query(Query.of("FROM " + table + " WHERE a = $1", result)).getRows())
        .hasSize(4);
  }

  @Test
  void writesNestedColumnsFromBothClients() {
    String table =
        createTable("a STRUCT(b DOUBLE[], c MAP(VARCHAR, BLOB), d SMALLINT[], e JSON[])");
    List<Map<String, ?>> rows =
        List.of(
            Map.of(
                "a",
                Map.of(
                    "b",
                    List.of(0.1f, Double.NaN),
                    "c",
                    Map.of("k", new byte[] {'x'}),
                    "d",
                    List.of(3),
                    "e",
                    List.of(List.of(1)))));

    http.commitChanges(table, new Changes().appendRows(table, rows));
    client.runTransaction(
        table + "-staged", transaction -> transaction.append(table, MemoryRows.of(rows)));

    assertThat(
            http.query(Query.of("SELECT a::VARCHAR, count(*) FROM " + table + " GROUP BY a"))
                .getRows())
        .containsExactly(
            List.of("{'b': [0.10000000149011612, nan], 'c': {k=x}, 'd': [3], 'e': [[1]]}", 2L));
    assertThatThrownBy(
            () ->
                http.commitChanges(
                    table + "-bad",
                    new Changes()
                        .appendRows(
                            table, List.of(Map.of("a", Map.of("d", List.of(new byte[1])))))))
        .hasMessageContaining("'a.d' has type=SMALLINT");
  }

  @Test
  void returnsTheExactValueOfANestedFloat() {
    String sql =
        """
        SELECT [[f, NULL]], {'a, FLOAT)': d, 'b "c': [f], 'FLOAT': MAP {'k': f}, 'time': f},
            MAP([f], [d]), [{'x': 1.5::DECIMAL(4,1), 'y': f}]
        FROM (SELECT 0.1::FLOAT AS f, 0.1::DOUBLE AS d)
        """;
    double exact = 0.1f;

    assertThat(http.query(Query.of(sql)).getRows().get(0))
        .containsExactly(
            List.of(Arrays.asList(exact, null)),
            Map.of(
                "a, FLOAT)",
                0.1,
                "b \"c",
                List.of(exact),
                "FLOAT",
                Map.of("k", exact),
                "time",
                exact),
            Map.of("0.1", 0.1),
            List.of(Map.of("x", "1.5", "y", exact)));
  }

  @Test
  void refusesLargeFloatForDecimal() {
    String table = createTable("amount DECIMAL(18,2)");
    Changes changes = new Changes().appendRows(table, List.of(Map.of("amount", 0x1p24f)));

    assertThatThrownBy(() -> http.commitChanges(table, changes))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("amount", "2^24");
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void storesNestedMapsInAnOrderThatARestartRepeats() {
    String table = createTable("a JSON, b JSON");
    Map<String, Integer> ordered = new LinkedHashMap<>();
    "zyxwvutsrqponmlkjihgfedcba".chars().forEach(key -> ordered.put("key" + (char) key + key, 1));
    List<Map<String, Object>> rows = List.of(Map.of("a", Map.copyOf(ordered), "b", ordered));

    http.commitChanges(table, new Changes().appendRows(table, rows));
    client.runTransaction(
        "staged " + table, transaction -> transaction.append(table, MemoryRows.of(rows)));

    String keys = "array_to_string(json_keys(a), ','), array_to_string(json_keys(b), ',')";
    assertThat(http.query(Query.of("SELECT " + keys + " FROM " + table)).getRows())
        .hasSize(2)
        .containsOnly(
            List.of(
                String.join(",", new TreeSet<>(ordered.keySet())),
                String.join(",", ordered.keySet())));
  }

  @Test
  void storesFloatsBytesAndInfiniteDatesExactly() {
    String table =
        createTable("a DOUBLE, b FLOAT, c DECIMAL(9,2), d BIGINT, e BLOB, f DATE, g JSON");
    byte[] bytes = {0, -1};
    Map<String, Object> row =
        Map.of(
            "A",
            0.1f,
            "b",
            0.1f,
            "c",
            19.99f,
            "d",
            0x1.d6f346p26f,
            "e",
            bytes,
            "f",
            LocalDate.MAX,
            "g",
            List.of(0.1f, new BigDecimal("1.50")));

    http.commitChanges(table, new Changes().appendRows(table, List.of(row)));

    assertThat(
            http.query(Query.of("SELECT a, b = 0.1::FLOAT, c, d, e, f, g::VARCHAR FROM " + table))
                .getRows())
        .map(List::toArray)
        .containsExactly(
            new Object[] {
              (double) 0.1f,
              true,
              new BigDecimal("19.99"),
              123456792L,
              bytes,
              LocalDate.MAX,
              "[0.1,1.50]"
            });
  }

  @Test
  void storesDecimalWithNegativeScale() {
    String table = createTable("amount DECIMAL(38,0)");
    BigDecimal amount = new BigDecimal("1.234567891E+21");

    http.commitChanges(table, new Changes().appendRows(table, List.of(Map.of("amount", amount))));

    assertThat(http.query(Query.of("FROM " + table)).getRows())
        .containsExactly(List.of(amount.setScale(0)));
  }

  @Test
  void replaysFloatsAfterColumnTypesChange() {
    String table = createTable("a DOUBLE");
    Map<String, Object> row = new LinkedHashMap<>(Map.of("a", 0.1f));
    row.put("b", 12.3f);
    Function<Map<String, Object>, Changes> createChanges =
        values ->
            new Changes()
                .executeSql("ALTER TABLE %s ADD COLUMN b DOUBLE".formatted(table))
                .appendRows(table, List.of(values));
    long version = http.commitChanges(table, createChanges.apply(row));
    Map<String, Object> reordered = new LinkedHashMap<>(Map.of("b", 12.3f));
    reordered.put("a", 0.1f);

    assertThat(http.commitChanges(table, createChanges.apply(reordered))).isEqualTo(version);
    assertThatThrownBy(
            () -> http.commitChanges(table, createChanges.apply(Map.of("a", 0.1f, "b", 12.4f))))
        .satisfies(hasCode(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    assertThat(http.query(Query.of("SELECT a FROM " + table)).getRows())
        .containsExactly(List.of((double) 0.1f));
  }

  @Test
  void replaysBytesAfterColumnBecomesText() {
    String table = createTable("id BIGINT, a BLOB");
    Changes changes = new Changes().appendRows(table, List.of(Map.of("a", new byte[] {'N'})));
    long version = http.commitChanges(table, changes);
    http.commitChanges(
        table + "-alter",
        new Changes()
            .executeSql("ALTER TABLE %s DROP COLUMN a".formatted(table))
            .executeSql("ALTER TABLE %s ADD COLUMN a VARCHAR".formatted(table)));

    assertThat(http.commitChanges(table, changes)).isEqualTo(version);
  }

  @Test
  void refusesValuesWhoseJsonFormWouldLoadAsAnotherValue() {
    String table = createTable("name VARCHAR, extra JSON, total BIGINT, day DATE");

    for (Map<String, ?> row :
        List.<Map<String, ?>>of(
            Map.of("name", new byte[] {'N'}),
            Map.of("name", Double.NaN),
            Map.of("day", Float.POSITIVE_INFINITY),
            Map.of("extra", Map.of("speed", List.of(Double.NaN))),
            Map.of("total", Timestamp.from(Instant.EPOCH)))) {
      assertThatThrownBy(
              () -> http.commitChanges(table, new Changes().appendRows(table, List.of(row))))
          .as("%s", row)
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(http.query(Query.of("FROM " + table)).getRows()).isEmpty();
  }

  @Test
  void refusesBytesForATextColumnThatTheCommitCreates() {
    Changes changes =
        new Changes()
            .executeSql("CREATE TABLE fleet.names (name VARCHAR)")
            .appendRows("fleet.names", List.of(Map.of("name", new byte[] {'N'})));

    assertThatThrownBy(() -> http.commitChanges("names", changes))
        .satisfies(hasCode(ErrorCode.INVALID_DATA));
  }

  @Test
  void storesFloatsAmongOtherNumbersAlikeAfterSql() {
    String table = createTable("id INT, a DECIMAL(38,18), b DECIMAL(10,2), c JSON, d DOUBLE");
    List<Map<String, ?>> rows =
        List.of(
            Map.of("id", 1, "a", 20, "b", "20", "c", 20, "d", 19.99),
            Map.of("id", 2, "a", 19.99f, "b", 19.99f, "c", 19.99f, "D", 19.99f));

    http.commitChanges(table, new Changes().appendRows(table, rows));
    http.commitChanges(
        table + "-sql",
        new Changes().executeSql("DELETE FROM " + table + " WHERE id = 0").appendRows(table, rows));

    String sql =
        "SELECT a::VARCHAR, b::VARCHAR, c::VARCHAR, d, count(*) FROM %s GROUP BY ALL ORDER BY 1"
            .formatted(table);
    assertThat(http.query(Query.of(sql)).getRows())
        .map(List::toArray)
        .containsExactly(
            new Object[] {"19.990000000000000000", "19.99", "19.99", (double) 19.99f, 2L},
            new Object[] {"20.000000000000000000", "20.00", "20", 19.99, 2L});
  }

  @Test
  void storesFloatsAndBytesInColumnsThatTheCommitReplaces() {
    String table = createTable("a FLOAT");
    Function<List<Map<String, ?>>, Changes> createChanges =
        rows ->
            new Changes()
                .executeSql("DROP TABLE " + table)
                .executeSql(
                    "CREATE TABLE %s (id INT PRIMARY KEY, a DOUBLE, b DOUBLE, c DECIMAL(20,2), d BLOB, e TEXT)"
                        .formatted(table))
                .upsertRows(table, rows);
    byte[] bytes = {0, -1};
    BigDecimal amount = new BigDecimal("9007199254740992.0");

    assertThatThrownBy(
            () ->
                http.commitChanges(
                    table, createChanges.apply(List.of(Map.of("id", 1, "e", Double.NaN)))))
        .satisfies(hasCode(ErrorCode.INVALID_DATA));
    http.commitChanges(
        table + "-floats",
        createChanges.apply(
            List.of(
                Map.of("id", 1f, "a", 0.1f, "b", 0.1f, "c", 19.99f, "d", bytes),
                Map.of("id", 2f, "A", Float.NaN, "b", Double.NaN))));
    http.commitChanges(
        table + "-amount", new Changes().upsertRows(table, List.of(Map.of("id", 3, "c", amount))));

    assertThat(
            http.query(Query.of("SELECT a, b, c, d FROM %s ORDER BY id".formatted(table)))
                .getRows())
        .map(List::toArray)
        .containsExactly(
            new Object[] {(double) 0.1f, (double) 0.1f, new BigDecimal("19.99"), bytes},
            new Object[] {Double.NaN, Double.NaN, null, null},
            new Object[] {null, null, amount.setScale(2), null});
  }

  @Test
  void resolvesUnknownOutcomeAndFencesStalePosition() throws IOException {
    String table = createTable("id BIGINT");
    Changes changes =
        new Changes()
            .appendRows(table, List.of(Map.of("id", 1)))
            .advancePosition("fleet", "topic/0", null, 5);
    try (FaultyProxy proxy =
            new FaultyProxy(config.urls().getFirst(), (_, isResponse) -> isResponse);
        LockstepHttpClient faulty =
            LockstepHttpClient.create(
                new HttpConfig(
                    List.of(proxy.getUrl()),
                    config.token(),
                    null,
                    config.requestTimeout(),
                    Duration.ZERO))) {
      assertThatThrownBy(() -> faulty.commitChanges("lost", changes))
          .satisfies(hasCode(ErrorCode.OUTCOME_UNKNOWN));
    }

    assertThat(http.findOutcome("lost").version()).hasValue(http.commitChanges("lost", changes));
    assertThatThrownBy(() -> http.commitChanges("stale", changes))
        .satisfies(hasCode(ErrorCode.CONFLICT));
    assertThat(readRows(table)).containsExactly(List.of(1L));
    assertThat(http.listPositions("fleet")).isEqualTo(Map.of("topic/0", 5L));
  }

  @Test
  void refusesChangeOfKeyAfterBaseVersion() {
    String table = createTable("id BIGINT PRIMARY KEY");
    Changes changes = new Changes().upsertRows(table, List.of(Map.of("id", 1)));
    long version = http.commitChanges("first", changes);

    assertThatThrownBy(() -> http.commitChanges("second", changes.setBaseVersion(version - 1)))
        .satisfies(hasCode(ErrorCode.CONFLICT));
  }
}
