package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Statements that look up more keys than a filter lists. The table starts with half of them. */
class DisjointKeysTest extends WarehouseTestBase {
  /** The keys from 0 to 1,999 that have a parity, with the value 1. */
  private static final String SOURCE =
      "(SELECT 2 * range + %d AS id, 'a' AS part, 1 AS n FROM range(1000))";

  static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO fleet.keyed FROM %s ON CONFLICT DO NOTHING",
          "INSERT INTO fleet.keyed FROM %s ON CONFLICT DO UPDATE SET n = 1",
          "INSERT INTO fleet.keyed FROM %s ON CONFLICT DO UPDATE SET n = 1 WHERE keyed.n > 0",
          "MERGE INTO fleet.keyed USING %s s USING (id, part) WHEN MATCHED THEN DELETE",
          "MERGE INTO fleet.keyed USING %s s USING (id) WHEN NOT MATCHED THEN INSERT",
          "MERGE INTO fleet.unkeyed USING %s s USING (id, part) WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT");

  @ParameterizedTest
  @FieldSource("STATEMENTS")
  void commitsInterleavedKeysInEitherOrder(String template) {
    String even = template.formatted(SOURCE.formatted(0));
    String odd = template.formatted(SOURCE.formatted(1));
    createTables();
    warehouse.execute(even, odd);
    List<String> expected = readTables();
    BaseVersion base = createTables();

    warehouse.commit(base, Operation.Sql.of(odd));
    warehouse.commit(base, Operation.Sql.of(even));

    assertThat(readTables()).isEqualTo(expected);
  }

  /** Each statement writes only one of the two keys, or both. */
  @ParameterizedTest
  @FieldSource("STATEMENTS")
  void conflictsWithAChangeOfAnyKeyThatItLooksUp(String template) {
    for (String laterSql :
        List.of(
            "DELETE FROM %s WHERE id = 500",
            "UPDATE %s SET n = 7 WHERE id = 500", "INSERT INTO %s VALUES (1500, 'a', 7)")) {
      BaseVersion base = createTables();
      warehouse.execute(laterSql.formatted("fleet.keyed"), laterSql.formatted("fleet.unkeyed"));

      assertConflict(base, template.formatted(SOURCE.formatted(0)));
    }
  }

  @Test
  void coversTheRangeOfMoreKeysThanItKeepsHashesFor() {
    BaseVersion base = createTables();
    warehouse.execute("INSERT INTO fleet.unkeyed VALUES (100500, 'a', 7)");

    assertConflict(
        base,
        "MERGE INTO fleet.unkeyed USING range(100501) s(id) USING (id) WHEN MATCHED THEN DELETE");
  }

  private BaseVersion createTables() {
    String rows = "AS SELECT range AS id, 'a' AS part, 0 AS n FROM range(1000)";
    return BaseVersion.of(
        warehouse.execute(
            "CREATE OR REPLACE TABLE fleet.keyed PRIMARY KEY (id, part) " + rows,
            "CREATE OR REPLACE TABLE fleet.unkeyed " + rows));
  }

  private List<String> readTables() {
    return warehouse.query("FROM fleet.keyed UNION ALL FROM fleet.unkeyed ORDER BY ALL");
  }

  private void assertConflict(BaseVersion base, String sql) {
    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> warehouse.commit(base, Operation.Sql.of(sql)));
  }
}
