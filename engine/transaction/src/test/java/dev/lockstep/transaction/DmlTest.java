package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.RequestType;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DmlTest extends WarehouseTestBase {
  /** Plain DuckDB, on the same initial rows, is the oracle for the rows and the row count. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO fleet.vehicles VALUES (2, 'it''s; -- fine', DEFAULT), (4, 5, 2.5::INT);",
        "INSERT INTO fleet.vehicles (depot, id) VALUES (1.5, 2), (2.25, '4'), ('x', 5)",
        "INSERT INTO fleet.vehicles BY NAME SELECT 7 AS trips, 2 AS id",
        "INSERT INTO fleet.events (SELECT id, trips FROM fleet.vehicles WHERE id > 1)",
        "INSERT INTO fleet.events SELECT id, id FROM fleet.events WHERE FALSE",
        "WITH ids AS (FROM range(300, 700)) INSERT INTO fleet.vehicles (id) FROM ids",
        "INSERT INTO fleet.vehicles (id) VALUES (1), (2) ON CONFLICT DO NOTHING",
        "INSERT OR IGNORE INTO fleet.vehicles (id) FROM range(500)",
        "INSERT OR REPLACE INTO fleet.vehicles (id, trips) VALUES (1, 0), (2, 0)",
        "INSERT INTO fleet.vehicles VALUES (1, 'x', 5), (2, 'y', 6), (3, 'z', 7) ON CONFLICT (id)"
            + " DO UPDATE SET trips = trips + excluded.trips WHERE vehicles.depot <> 'South'",
        "INSERT INTO fleet.vehicles AS v VALUES (1, 'x', 5) ON CONFLICT (id)"
            + " DO UPDATE SET depot = v.depot || EXCLUDED.depot",
        "UPDATE fleet.vehicles SET trips = trips + 1, depot = trips WHERE depot <> 'North'",
        "UPDATE fleet.vehicles v SET (depot, trips) = (upper(v.depot), 0) WHERE v.id < 5",
        "UPDATE fleet.vehicles SET id = id + 100 WHERE depot IS DISTINCT FROM 'North'",
        "UPDATE fleet.vehicles SET trips = CASE WHEN depot IS NULL THEN 0 ELSE 1 END",
        "UPDATE fleet.vehicles SET trips = (SELECT count(*) FROM fleet.events e"
            + " WHERE e.id = vehicles.id)",
        "UPDATE fleet.events SET distance = distance + 1 WHERE fleet.events.id = 1",
        "UPDATE fleet.events SET id = 2 WHERE id IN (SELECT id FROM fleet.vehicles)",
        "UPDATE fleet.events e SET distance = v.trips FROM fleet.vehicles v WHERE v.id = e.id",
        "UPDATE fleet.events SET id = 0 WHERE distance <> 100",
        "DELETE FROM fleet.events WHERE NOT (distance = 1)",
        "DELETE FROM fleet.events WHERE now() > TIMESTAMPTZ '2000-01-01' AND distance IS NULL",
        "DELETE FROM fleet.events USING fleet.vehicles v WHERE v.trips > events.id",
        "DELETE FROM fleet.vehicles v USING fleet.events e WHERE e.id = v.id",
        "DELETE FROM fleet.vehicles WHERE trips = (SELECT max(trips) FROM fleet.vehicles)",
        "DELETE FROM fleet.vehicles",
        "MERGE INTO fleet.vehicles v USING (VALUES (1, 5), (3, 0), (4, 7)) s(id, n) ON v.id = s.id"
            + " WHEN MATCHED AND n = 0 THEN DELETE"
            + " WHEN MATCHED THEN UPDATE SET trips = CASE WHEN n > 1 THEN trips + n END"
            + " WHEN NOT MATCHED THEN INSERT (id, trips) VALUES (id, n)",
        "MERGE INTO fleet.vehicles USING (SELECT 1 AS id, 'a' AS depot, 1 AS trips"
            + " UNION ALL SELECT 2, 'b', 2) USING (id) WHEN MATCHED THEN UPDATE"
            + " WHEN NOT MATCHED THEN INSERT WHEN NOT MATCHED BY SOURCE AND trips > 50 THEN DELETE",
        "MERGE INTO fleet.events e USING fleet.vehicles ON e.id = vehicles.id OR e.id = 0"
            + " WHEN MATCHED AND distance IS NULL THEN DO NOTHING"
            + " WHEN MATCHED THEN UPDATE SET distance = trips"
            + " WHEN NOT MATCHED THEN INSERT VALUES (vehicles.id, trips)",
        "MERGE INTO fleet.vehicles v USING (SELECT 3.0::DOUBLE AS id) s ON v.id = s.id"
            + " WHEN MATCHED THEN DELETE"
      })
  void matchesDuckDb(String sql) throws SQLException {
    try (Connection connection = PlainDuckDb.connect();
        Statement oracle = connection.createStatement()) {
      oracle.execute(
          """
          CREATE SCHEMA fleet;
          CREATE TABLE fleet.vehicles (id BIGINT PRIMARY KEY, depot VARCHAR, trips INT);
          CREATE TABLE fleet.events (id BIGINT, distance INT);
          INSERT INTO fleet.vehicles VALUES (1, 'North', 10), (3, 'South', 30), (9, NULL, 90);
          INSERT INTO fleet.events VALUES (1, 100), (1, 100), (9, NULL);
          """);
      long expectedRowCount = oracle.executeUpdate(sql);

      CommitResult result =
          warehouse
              .getManager()
              .commit(
                  createRequest(
                      BaseVersion.OMITTED, List.of(), DatasetRights.ALL, createStatement(sql)));

      for (String table : List.of(VEHICLES, EVENTS)) {
        assertThat(readTable(table))
            .isEqualTo(PlainDuckDb.query(connection, "FROM " + table + " ORDER BY ALL"));
      }
      assertThat(result.rowCounts().getFirst()).hasValue(expectedRowCount);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO fleet.vehicles (id) VALUES (2), (3)             | INVALID_DATA | key (id=3)
          INSERT INTO fleet.vehicles (id) VALUES (2), (2)             | INVALID_DATA | key (id=2)
          INSERT INTO fleet.vehicles (id) FROM range(9, 900)          | INVALID_DATA | key (id=9)
          INSERT INTO fleet.vehicles (trips) VALUES (2)               | INVALID_DATA | NOT NULL
          UPDATE fleet.vehicles SET id = 3 WHERE id = 1               | INVALID_DATA | key (id=3)
          UPDATE fleet.vehicles v SET trips = 1 FROM fleet.events e WHERE e.id = v.id | INVALID_DATA | several source rows
          UPDATE fleet.events e SET id = 2 FROM fleet.vehicles v      | INVALID_DATA | several source rows
          INSERT INTO fleet.vehicles (id) VALUES (1), (1) ON CONFLICT DO UPDATE SET trips = 0 | INVALID_DATA | id=1
          INSERT INTO fleet.vehicles (id, trips) VALUES (1, 1), (1, 2) ON CONFLICT DO UPDATE SET trips = 0 WHERE excluded.trips = 1 | INVALID_DATA | id=1
          INSERT INTO fleet.events VALUES (1, 'far')                  | INVALID_DATA | far
          INSERT INTO fleet.events VALUES (1)                         | INVALID_SQL  | 2 columns
          INSERT INTO fleet.events (id, id) VALUES (1, 1)             | INVALID_SQL  | twice
          INSERT INTO fleet.events VALUES (1, 1) ON CONFLICT DO NOTHING | INVALID_SQL | primary key
          INSERT INTO fleet.events VALUES (1, 1) RETURNING id         | INVALID_SQL  | RETURNING
          INSERT INTO events VALUES (1, 1)                            | INVALID_SQL  | dataset.table
          INSERT INTO fleet.events VALUES ($1, 1)                     | INVALID_SQL  | parameter 1
          UPDATE fleet.events SET speed = 1                           | INVALID_SQL  | speed
          UPDATE fleet.events SET id = 1 WHERE c1 = 1                 | INVALID_SQL  | c1
          UPDATE fleet.events SET id = COLUMNS(*)                     | INVALID_SQL  | COLUMNS
          UPDATE fleet.events SET id = unnest([1, 2])                 | INVALID_SQL  | unnest
          DELETE FROM fleet.events USING fleet.vehicles WHERE id = id | INVALID_SQL  | id
          DELETE FROM fleet.events; DROP TABLE fleet.vehicles         | INVALID_SQL  | one statement
          DELETE FROM fleet.events WHERE id = 1 LIMIT 1               | INVALID_SQL  | ``
          DELETE FROM fleet.events USING fleet.vehicles LIMIT 1       | INVALID_SQL  | ``
          INSERT INTO fleet.events FROM read_csv('rows.csv')          | INVALID_SQL  | read_csv
          """)
  void rejectsInvalidStatement(String sql, ErrorCode code, String text) {
    warehouse.assertRefused(code, () -> warehouse.execute(sql)).contains(text);
  }

  @Test
  void insertsQueryThatStartsWithValues() {
    warehouse.execute(
        "INSERT INTO fleet.events VALUES (5, 5) UNION ALL FROM fleet.events WHERE id = 9");

    assertThat(readTable(EVENTS)).containsExactly("1|100", "1|100", "5|5", "9|null", "9|null");
  }

  @Test
  void comparesKeysWithoutTheCollationOfTheirExpressions() {
    warehouse.execute(
        "CREATE TABLE fleet.t (name VARCHAR PRIMARY KEY)",
        "INSERT INTO fleet.t SELECT unnest(['a', 'A']) COLLATE NOCASE",
        "INSERT OR IGNORE INTO fleet.t SELECT unnest(['b', 'B']) COLLATE NOCASE",
        "INSERT INTO fleet.t VALUES ('c'), ('d')",
        "UPDATE fleet.t SET name = 'C' COLLATE NOCASE WHERE name = 'c'");
    warehouse.execute(
        "MERGE INTO fleet.t USING (SELECT 'D' COLLATE NOCASE AS name) s ON t.name = s.name"
            + " WHEN MATCHED THEN DELETE");

    assertThat(readTable("fleet.t")).containsExactly("A", "B", "C", "a", "b");
  }

  @Test
  void keepsOneInputRowOfEachKeyExactlyAsGiven() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT PRIMARY KEY, x FLOAT)",
        "INSERT OR IGNORE INTO fleet.t VALUES (1, '-0.0'), (1, 5)",
        "INSERT OR REPLACE INTO fleet.t VALUES (2, 5), (2, '-0.0')");

    assertThat(readTable("fleet.t")).containsExactly("1|-0.0", "2|-0.0");
  }

  @Test
  void swapsKeysWithinOneStatement() {
    warehouse.execute("UPDATE fleet.vehicles SET id = 4 - id WHERE id < 5");

    assertThat(readTable(VEHICLES)).containsExactly("1|South|30", "3|North|10", "9|null|90");
  }

  @Test
  void refusesToDeleteOnlySomeOfIdenticalRows() {
    warehouse.execute(
        "CREATE TABLE fleet.zeros (x DOUBLE)", "INSERT INTO fleet.zeros VALUES ('0.0'), ('-0.0')");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () -> warehouse.execute("DELETE FROM fleet.zeros WHERE signbit(x) = (SELECT TRUE)"))
        .contains("all or none");
  }

  @Test
  void keepsParametersAsText() {
    String text = "'); DROP TABLE fleet.events; -- \0 $1 \\";

    warehouse.commit(
        BaseVersion.OMITTED,
        createStatement(
            "INSERT INTO vehicles VALUES ($2, $1, $3), (5, $1 || '!', 1 - $2)", text, -2L, null),
        createStatement("DELETE FROM vehicles WHERE depot <> ? AND id > ?", text, 0));

    assertThat(readTable(VEHICLES)).containsExactly("-2|" + text + "|null", "9|null|90");
  }

  @Test
  void truncatesWithoutReadingTheTables() {
    warehouse.getStore().resetCounts();

    warehouse.execute("TRUNCATE TABLE fleet.events, fleet.vehicles");

    assertThat(warehouse.getStore().getRequestCount(RequestType.GET)).isZero();
    assertThat(readTable(EVENTS)).isEmpty();
    assertThat(readTable(VEHICLES)).isEmpty();
  }

  @Test
  void splitsLargeResultIntoSeveralFiles() {
    warehouse.execute("INSERT INTO fleet.events SELECT range, 1 FROM range(2500000)");

    assertThat(
            warehouse.query(
                "SELECT count(DISTINCT id), count(*) FROM fleet.events WHERE distance = 1"))
        .containsExactly("2500000|2500000");
  }

  private static Operation createStatement(String sql, Object... parameters) {
    return new Operation.Sql(
        sql, Arrays.asList(parameters), new Operation.SqlOptions("fleet", true, null));
  }
}
