package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock and volatile expressions have one value, however many queries a write takes. */
class SingleEvaluationTest extends WarehouseTestBase {
  private static final String MERGE_ON_SUBQUERY =
      """
      MERGE INTO fleet.jobs USING (SELECT range AS n, random() FROM range(200)) s
      ON id = n AND n IN (SELECT id FROM %s)
      WHEN MATCHED THEN UPDATE SET state = 1 WHEN NOT MATCHED THEN INSERT VALUES (n, 1)""";

  @Test
  void givesAllStatementsOfACommitOneClockValue() {
    warehouse.execute(
        "CREATE TABLE fleet.seen (id INT, ts TIMESTAMPTZ)",
        "INSERT INTO fleet.seen VALUES (1, '2000-01-01')");

    warehouse.execute(
        "INSERT INTO fleet.seen VALUES (2, now())", "DELETE FROM fleet.seen WHERE ts < now()");

    assertThat(warehouse.query("SELECT id FROM fleet.seen")).containsExactly("2");
  }

  @Test
  void assignsEachRowOfAMergeToOneClause() {
    warehouse.execute("CREATE TABLE fleet.split (id BIGINT PRIMARY KEY, part INT)");
    String merge = "MERGE INTO fleet.split USING range(1000) s(n) ON id = n ";

    warehouse.execute(
        merge
            + "WHEN NOT MATCHED AND random() < 0.5 THEN INSERT VALUES (n, 1)"
            + " WHEN NOT MATCHED THEN INSERT VALUES (n, 2)");
    String counts = "SELECT count(*), list(DISTINCT part ORDER BY part) FROM fleet.split";
    assertThat(warehouse.query(counts)).containsExactly("1000|[1, 2]");

    warehouse.execute(
        merge
            + "WHEN MATCHED AND n IN (SELECT range FROM range(1000) ORDER BY random() LIMIT 100) THEN DELETE"
            + " WHEN MATCHED AND n < 0 THEN DO NOTHING"
            + " WHEN MATCHED AND random() < 0.5 THEN UPDATE SET part = 3"
            + " WHEN MATCHED THEN UPDATE SET part = 4");
    assertThat(warehouse.query(counts)).containsExactly("900|[3, 4]");
  }

  @Test
  void refusesARandomJoinConditionThatSeveralClausesShare() {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () ->
                warehouse.execute(
                    "MERGE INTO fleet.vehicles USING range(9) s(n) ON id = n AND random() < 0.5"
                        + " WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (n)"))
        .contains("ON condition");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fleet.picked", "fleet.jobs TABLESAMPLE BERNOULLI (50 PERCENT)"})
  void refusesARandomSubqueryInAJoinConditionThatSeveralClausesShare(String relation) {
    createJobs();
    warehouse.execute("CREATE VIEW fleet.picked AS FROM fleet.jobs WHERE random() < 0.5");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL, () -> warehouse.execute(MERGE_ON_SUBQUERY.formatted(relation)))
        .contains("ON condition");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "picked AS (FROM fleet.jobs WHERE random() < 0.5)",
        "picked AS NOT MATERIALIZED (FROM fleet.jobs WHERE random() < 0.5)",
        "a AS NOT MATERIALIZED (FROM fleet.jobs USING SAMPLE 99), picked AS NOT MATERIALIZED (FROM a)",
        "a AS (SELECT random()), picked AS (FROM fleet.jobs WHERE id < 99 + lockstep_version())"
      })
  void appliesEachSourceRowOnceIfTheJoinConditionReadsACte(String ctes) {
    createJobs();

    warehouse.execute("WITH " + ctes + " " + MERGE_ON_SUBQUERY.formatted("picked"));

    assertThat(
            warehouse.query("SELECT count(*), count(DISTINCT id) FROM fleet.jobs WHERE state = 1"))
        .containsExactly("200|200");
  }

  private void createJobs() {
    warehouse.execute("CREATE TABLE fleet.jobs AS SELECT range AS id, 0 AS state FROM range(200)");
  }

  @Test
  void evaluatesTheCteOfAMergeOnce() {
    warehouse.execute("CREATE TABLE fleet.jobs AS SELECT range AS id, 0 AS state FROM range(1000)");

    warehouse.execute(
        """
        WITH picked(n) AS (SELECT id FROM fleet.jobs ORDER BY random() LIMIT 100),
          batch AS (FROM picked)
        MERGE INTO fleet.jobs USING batch ON id = batch.n
        WHEN MATCHED AND id IN (FROM picked) THEN UPDATE SET state = 1
        WHEN MATCHED THEN DELETE
        """);

    assertThat(warehouse.query("SELECT count(*), sum(state) FROM fleet.jobs"))
        .containsExactly("1000|100");
  }

  @Test
  void evaluatesTheCteOfAnUpsertOnce() {
    warehouse.execute(
        """
        WITH batch AS (SELECT gen_random_uuid()::VARCHAR AS name)
        INSERT INTO fleet.vehicles (id, depot) SELECT range, name FROM range(10), batch
        ON CONFLICT (id) DO UPDATE SET depot = (SELECT name FROM batch)
        """);

    assertThat(warehouse.query("SELECT count(*), count(DISTINCT depot) FROM fleet.vehicles"))
        .containsExactly("10|1");
  }
}
