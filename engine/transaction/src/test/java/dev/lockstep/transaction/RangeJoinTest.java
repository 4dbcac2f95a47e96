package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join of two inequalities has the rows of the same join with an equality that always holds. */
class RangeJoinTest extends WarehouseTestBase {
  private static final String OVERLAP = "a.lo <= b.hi AND a.hi >= b.lo";
  private static final String HASH_KEY = "a.id * 0 = b.id * 0";
  private static final String RESIDUAL = "a.g <> b.g AND (a.id + b.id) % 5 = 0";

  @BeforeEach
  void createTables() {
    warehouse.execute(createTable("a", 37, 9), createTable("b", 91, 4));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEFT JOIN fleet.b ON " + OVERLAP + " AND a.g <> b.g AND a.c > 1",
        "LEFT JOIN fleet.b ON " + OVERLAP + " AND a.g <> b.g AND b.c > 1",
        "SEMI JOIN fleet.b ON " + OVERLAP + " AND b.c > 1 AND b.g <> 2",
        "ANTI JOIN fleet.b ON " + OVERLAP + " AND a.g <> b.g AND b.c > 1",
        "RIGHT JOIN fleet.b ON " + OVERLAP + " AND a.g <> b.g AND a.c > 1",
        "RIGHT JOIN fleet.b ON " + OVERLAP + " AND a.g <> b.g AND b.c > 1",
        "RIGHT JOIN fleet.b ON " + OVERLAP + " AND " + RESIDUAL,
        "FULL JOIN fleet.b ON a.lo BETWEEN b.lo AND b.hi AND " + RESIDUAL,
        "SEMI JOIN fleet.b ON " + OVERLAP + " AND (a.id + b.id) % 2 = 0",
        "SEMI JOIN fleet.b ON " + OVERLAP + " AND " + RESIDUAL,
        "ANTI JOIN fleet.b ON " + OVERLAP + " AND " + RESIDUAL
      })
  void storesTheRowsOfAHashJoin(String join) {
    String totals = "SELECT count(*) AS row_count, sum(hash(a.id, a.c) % 1000) AS n FROM fleet.a ";
    warehouse.execute("CREATE VIEW fleet.v AS " + totals + join);

    warehouse.execute("CREATE TABLE fleet.direct AS " + totals + join);
    warehouse.execute("CREATE TABLE fleet.through_view AS FROM fleet.v");

    assertThat(readTable("fleet.direct"))
        .isEqualTo(warehouse.query(totals + join + " AND " + HASH_KEY))
        .isEqualTo(readTable("fleet.through_view"));
  }

  @Test
  void mergesOnlyTheUnmatchedRows() {
    String condition = OVERLAP + " AND " + RESIDUAL;
    var expected =
        warehouse.query(
            "SELECT count(*) FROM fleet.b ANTI JOIN fleet.a ON " + condition + " AND " + HASH_KEY);

    warehouse.execute(
        "MERGE INTO fleet.a USING fleet.b ON %s WHEN NOT MATCHED THEN INSERT (id) VALUES (-1)"
            .formatted(condition));

    assertThat(warehouse.query("SELECT count(*) FROM fleet.a WHERE id = -1")).isEqualTo(expected);
  }

  private static String createTable(String name, int step, int maxLength) {
    return """
        CREATE TABLE fleet.%s AS
        SELECT i AS id, i * %d %% 1000 AS lo, lo + i %% %d AS hi, i %% 7 AS g, nullif(i %% 5, 0) AS c
        FROM range(3000) AS numbers(i)"""
        .formatted(name, step, maxLength);
  }
}
