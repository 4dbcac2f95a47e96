package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.LockstepException;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small statements run in Java, with the results that the SQL engine gives. */
class RowStatementTest extends WarehouseTestBase {
  private static final int STATEMENT_COUNT = Integer.getInteger("lockstep.statementCount", 25);

  private static final List<String> EXPRESSIONS =
      List.of(
          "C",
          "t.a + C",
          "t.a - C",
          "C - t.a + t.b",
          "t.b",
          "(t.a - (C)) - C",
          "coalesce(t.a, C)",
          "greatest(t.a, C)",
          "least(C, t.b)",
          "coalesce(t.b, C) + C",
          "DEFAULT",
          "NULL");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE fleet.vehicles SET trips = trips + %d WHERE id = 1",
        "UPDATE fleet.vehicles AS v SET depot = 'x', trips = greatest(v.trips, 2) WHERE (id = %d)",
        "INSERT INTO fleet.events VALUES (%d, 7), (2, NULL)",
        "INSERT INTO fleet.vehicles (id) VALUES (10%d)",
        "INSERT INTO fleet.vehicles VALUES (1, 'x', %d), (2, 'y', 1) ON CONFLICT (id)"
            + " DO UPDATE SET trips = vehicles.trips + excluded.trips",
        "INSERT INTO fleet.vehicles VALUES (%d, 'x', 1) ON CONFLICT DO NOTHING"
      })
  void sendsNoRequestToDuckDbWhenRepeated(String template) {
    warehouse.execute(template.formatted(1));
    long requestCount = warehouse.getEngine().getMetrics().duckDbRequestCount();

    warehouse.execute(template.formatted(2));
    warehouse.commit(
        BaseVersion.LATEST,
        TestWarehouse.createAppend(EVENTS, "{'id':5}"),
        Operation.Sql.of(template.formatted(3)));

    assertThat(warehouse.getEngine().getMetrics().duckDbRequestCount()).isEqualTo(requestCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SMALLINT; 1|-7|32767|-32768|40000|'5'|1.0|1.5|CAST(3 AS BIGINT)|1e2|TRUE
          BIGINT; 1|-7|9223372036854775807|-9223372036854775808|2147483647|'-5'|2.50|7::INT
          DECIMAL(6,2); 1|-0.01|9999.99|0.005|'1.5'|1e0|CAST('2.5' AS DECIMAL(2,1))|12
          DOUBLE; 0.1|-0.0|'-0.0'|1e308|3|0.30000000000000004|CAST('2.5e-3' AS DOUBLE)|'NaN'|-0e0
          VARCHAR; ''|' a '|'it''s'|'NULL'|'é😀'|1|CAST('x' AS VARCHAR)|'\\N'
          BOOLEAN; TRUE|false|'t'|1
          DATE; '2024-02-29'|DATE '1582-10-10'|'2023-02-29'|'infinity'|1|CAST('9999-12-31' AS DATE)
          TIMESTAMP; '2024-03-10 02:30:00.5'|TIMESTAMP '1969-12-31T23:59:59.999999'|'-infinity'|DATE '2024-01-01'
          TIMESTAMPTZ; '2024-03-10 02:30:00+05:30'|'2024-03-10T00:00:00Z'|'2024-03-10 01:00:00-08'|'2024-03-10 00:00:00'
          UUID; '80000000-0000-0000-0000-00000000000A'|'7fffffff-ffff-ffff-ffff-ffffffffffff'|'x'
          """)
  void agreesWithTheSqlEngine(String type, String constants) {
    Random random = new Random(Long.getLong("lockstep.seed", 1) + type.hashCode());
    List<String> values = List.of(constants.split("\\|", -1));
    for (String table : List.of("java", "engine")) {
      warehouse.execute(
          "CREATE TABLE fleet.%s (k INT, s VARCHAR, a %2$s, b %2$s, PRIMARY KEY (k, s))"
              .formatted(table, type));
    }
    for (int index = 0; index < STATEMENT_COUNT; index++) {
      String statement = generateStatement(random, values, /* inserts= */ index < 4);

      // A WITH clause leaves the statement to the SQL engine.
      assertThat(runStatement("", statement, "java"))
          .as(statement)
          .isEqualTo(runStatement("WITH unused AS (SELECT 1) ", statement, "engine"));
    }
  }

  @Test
  void givesNowTheValueOfOtherStatements() {
    warehouse.execute("CREATE TABLE fleet.times (id INT PRIMARY KEY, seen TIMESTAMPTZ)");

    warehouse.execute(
        "INSERT INTO fleet.times VALUES (1, now())", "INSERT INTO fleet.times SELECT 2, now()");

    assertThat(warehouse.query("SELECT count(seen), count(DISTINCT seen) FROM fleet.times"))
        .containsExactly("2|1");
  }

  @Test
  void readsItsOwnEarlierOperations() {
    warehouse.commit(
        BaseVersion.LATEST,
        TestWarehouse.createUpsert(VEHICLES, "{'id':1,'trips':100}"),
        Operation.Sql.of("UPDATE fleet.vehicles SET trips = trips + 1 WHERE id = 1"),
        Operation.Sql.of("UPDATE fleet.vehicles SET trips = trips + 1 WHERE id = 1"),
        TestWarehouse.createDelete(VEHICLES, "id = 3"),
        Operation.Sql.of("UPDATE fleet.vehicles SET trips = trips + 1 WHERE id = 3"));

    assertThat(readTable(VEHICLES)).containsExactly("1|null|102", "9|null|90");
  }

  private static String generateStatement(Random random, List<String> values, boolean inserts) {
    String expression = EXPRESSIONS.get(random.nextInt(EXPRESSIONS.size()));
    int key = random.nextInt(3);
    String insert = "INTO fleet.%s AS t VALUES (" + key + ", 'x', C, C)";
    String template =
        switch (random.nextInt(inserts ? 3 : 8)) {
          case 0 -> "INSERT " + insert;
          case 1 -> "INSERT " + insert + ", (1, 'x', C, NULL) ON CONFLICT DO NOTHING";
          case 2 -> "INSERT OR REPLACE INTO fleet.%s (s, k, b) VALUES ('x', " + key + ", C)";
          case 3, 4 ->
              ("INSERT " + insert + " ON CONFLICT (s, k) DO UPDATE SET b = t.a, a = ")
                  + expression.replace("C", "excluded.b");
          default ->
              "UPDATE fleet.%s AS t SET a = " + expression + " WHERE s = 'x' AND t.k = " + key;
        };
    return Pattern.compile("\\bC\\b")
        .matcher(template)
        .replaceAll(_ -> Matcher.quoteReplacement(values.get(random.nextInt(values.size()))));
  }

  /** Returns the row count or the error code, and then the table's rows. */
  private List<String> runStatement(String prefix, String statement, String table) {
    List<String> result = new ArrayList<>();
    try {
      CommitRequest request =
          TestWarehouse.createRequest(
              BaseVersion.LATEST,
              List.of(),
              DatasetRights.ALL,
              Operation.Sql.of(prefix + statement.formatted(table)));
      result.add(warehouse.getManager().commit(request).rowCounts().toString());
    } catch (LockstepException e) {
      result.add(e.getCode().name());
    }
    result.addAll(readTable("fleet." + table));
    return result;
  }
}
