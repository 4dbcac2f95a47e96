package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that a statement has pruned is not in its read set, so adding one causes no conflict. */
class DmlPruningTest extends WarehouseTestBase {
  private static final String MERGE =
      "MERGE INTO fleet.times t USING (SELECT %d AS k) s ON t.id = s.k ";

  /** The values of n after each statement, which affects only the row of December. */
  private static final Map<String, List<String>> VALUES_BY_STATEMENT =
      ImmutableMap.of(
          "UPDATE fleet.times SET n = 9 WHERE %s",
          List.of("1", "3", "9"),
          "UPDATE fleet.times t SET n = 9 FROM (SELECT 1 AS k) s WHERE t.id = s.k AND %s",
          List.of("1", "3", "9"),
          "DELETE FROM fleet.times WHERE %s",
          List.of("1", "3"),
          "INSERT INTO fleet.times SELECT id, 9, ts FROM fleet.times WHERE %s",
          List.of("1", "2", "3", "9"),
          MERGE.formatted(1) + "AND %s WHEN MATCHED THEN UPDATE SET n = 9",
          List.of("1", "3", "9"),
          MERGE.formatted(7) + "WHEN NOT MATCHED BY SOURCE AND %s THEN DELETE",
          List.of("1", "3"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_trunc('month', ts) = '2026-12-01'",
        "date_trunc('hour', ts) BETWEEN '2026-12-01' AND '2026-12-31 23:00:00'",
        "ts::DATE = DATE '2026-12-31'"
      })
  void readsOnlyTheRowsOfATimeFilter(String condition) {
    VALUES_BY_STATEMENT.forEach(
        (statement, expectedValues) -> {
          long version =
              warehouse.execute(
                  "CREATE OR REPLACE TABLE fleet.times (id INT, n INT, ts TIMESTAMP)",
                  "INSERT INTO fleet.times VALUES (1, 1, '2026-11-30 23:59:59.999999'), (1, 2, '2026-12-31 23:59:59.999999')");
          warehouse.execute("INSERT INTO fleet.times VALUES (1, 3, '2027-01-01')");

          warehouse.commit(
              BaseVersion.of(version), Operation.Sql.of(statement.formatted(condition)));

          assertThat(warehouse.query("SELECT n FROM fleet.times ORDER BY n"))
              .as(statement)
              .isEqualTo(expectedValues);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE fleet.big t SET n = s.n * 1.5 FROM fleet.batch s WHERE t.id = s.id | 100000 | 9
          UPDATE fleet.big SET n = 2 WHERE id IN (SELECT id FROM fleet.batch) | 100000 | 4
          UPDATE fleet.big t SET n = s.n FROM (VALUES (7, 2), (9, 4)) s(id, n) WHERE t.id = s.id | 100000 | 6
          DELETE FROM fleet.big t USING fleet.batch s WHERE t.id = s.id | 99998 | 0
          DELETE FROM fleet.big WHERE id <= (SELECT max(id) FROM fleet.batch) | 99990 | 0
          INSERT INTO fleet.big SELECT -id, s.n FROM fleet.big JOIN fleet.batch s USING (id) | 100002 | 6
          INSERT INTO fleet.big FROM fleet.batch s WHERE NOT EXISTS (FROM fleet.big WHERE id = s.id) | 100000 | 0
          MERGE INTO fleet.batch USING (SELECT b.* FROM fleet.big b JOIN fleet.batch USING (id)) s USING (id) WHEN MATCHED THEN DELETE | 100000 | 0
          """)
  void readsOnlyTheRowsThatAJoinOrSubqueryMatches(String sql, long rowCount, long total) {
    long version = createBigTable();
    warehouse.execute("INSERT INTO fleet.big VALUES (200000, 0)");

    warehouse.commit(BaseVersion.of(version), Operation.Sql.of(sql));

    assertThat(warehouse.query("SELECT count(*) - 1, sum(n) FROM fleet.big"))
        .containsExactly(rowCount + "|" + total);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO fleet.big VALUES (7, 1)",
        "DELETE FROM fleet.big WHERE id = 9",
        "INSERT INTO fleet.batch VALUES (50, 1)",
        "DELETE FROM fleet.batch WHERE id = 7"
      })
  void conflictsWithAChangeOfEitherSideOfAJoin(String laterSql) {
    long version = createBigTable();
    warehouse.execute(laterSql);
    String sql = "UPDATE fleet.big t SET n = s.n FROM fleet.batch s WHERE t.id = s.id";

    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> warehouse.commit(BaseVersion.of(version), Operation.Sql.of(sql)));
  }

  @Test
  void readsAllRowsOfACteThatAnAssignedValueAlsoReads() {
    createBigTable();

    warehouse.execute(
        "WITH c AS (FROM fleet.big) UPDATE fleet.batch s SET n = (SELECT count(*) FROM c) FROM c WHERE c.id = s.id");

    assertThat(readTable("fleet.batch")).containsExactly("7|100000", "9|100000");
  }

  private long createBigTable() {
    return warehouse.execute(
        "CREATE TABLE fleet.big AS SELECT range AS id, 0 AS n FROM range(100000)",
        "CREATE TABLE fleet.batch (id BIGINT, n INT)",
        "INSERT INTO fleet.batch VALUES (7, 2), (9, 4)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"week", "months", "Quarter", "year"})
  void storesADeleteByACalendarUnit(String unit) {
    for (String test :
        List.of(
            "= '2024-01-01'",
            "<> '2024-01-01'",
            "<= '2024-02-29'",
            "> '2023-12-31 12:00:00'",
            ">= '2024-01-01 00:00:01'")) {
      String condition = "date_trunc('%s', ts) %s".formatted(unit, test);
      warehouse.execute(
          "CREATE OR REPLACE TABLE fleet.times AS SELECT TIMESTAMPTZ '2023-12-01' + INTERVAL (range * 12) HOUR AS ts FROM range(1000)");
      List<String> expected =
          warehouse.query("FROM fleet.times WHERE (%s)::INT = 0 ORDER BY ts".formatted(condition));

      long version = warehouse.execute("DELETE FROM fleet.times WHERE " + condition);

      assertThat(readTable("fleet.times")).as(condition).isEqualTo(expected);
      assertThat(
              warehouse
                  .getSnapshot(version)
                  .getTable(TableName.parse("fleet.times"))
                  .listEntries(Filter.all())
                  .getLast()
                  .content())
          .isInstanceOf(EntryContent.PredicateDelete.class);
    }
  }
}
