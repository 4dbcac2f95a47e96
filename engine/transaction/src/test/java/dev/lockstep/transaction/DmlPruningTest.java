package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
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
