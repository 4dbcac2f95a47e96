package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.schema.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DuckDB would round a value to the scale of a 38-digit DECIMAL beside it. */
class CommonDecimalTypeTest extends WarehouseTestBase {
  @BeforeEach
  void createTable() {
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.t (id INT PRIMARY KEY, wide DECIMAL(38,2), fine DECIMAL(9,3), day DATE)",
        "INSERT INTO d.t VALUES (1, 1.25, 1.251, NULL), (2, NULL, 0.001, NULL)");
  }

  private void assertResults(String lines) {
    Assertions.assertAll(
        lines
            .lines()
            .map(line -> line.split(" => ", 2))
            .map(
                parts ->
                    () ->
                        assertThat(warehouse.query(parts[0])).as(parts[0]).hasToString(parts[1])));
  }

  @Test
  void keepsTheLargestScaleInAnExpression() {
    assertResults(
        """
        SELECT coalesce(wide, 0.001) FROM d.t ORDER BY id => [1.250, 0.001]
        SELECT ifnull(wide, fine), coalesce(day, '2027-01-01')::TEXT FROM d.t WHERE id = 2 => [0.001|2027-01-01]
        SELECT if(id = 1, fine, wide) FROM d.t WHERE id = 1 => [1.251]
        SELECT greatest(sum(wide), sum(fine), 0) FROM d.t => [1.252]
        SELECT CASE WHEN count(*) > 0 THEN sum(wide) * 1.1 ELSE sum(wide) END FROM d.t => [1.375]
        SELECT [wide, fine][2], (ARRAY[wide, fine])[2] FROM d.t WHERE id = 1 => [1.251|1.251]
        SELECT coalesce(wide, fine), count(*) FROM d.t GROUP BY coalesce(wide, fine) ORDER BY 1 => [0.001|1, 1.250|1]
        SELECT least(coalesce(wide, fine), 1::DECIMAL(38,1)) FROM d.t ORDER BY id => [1.000, 0.001]
        SELECT sum(coalesce(wide, fine)) OVER () FROM d.t => [1.251, 1.251]
        SELECT column_name FROM (DESCRIBE d.t) WHERE column_name = 'wide' AND coalesce(NULL::DECIMAL(38,2), 0.001) > 0 => [wide]
        SELECT "COALESCE(wide, fine)" FROM (SELECT coalesce(wide, fine) FROM d.t WHERE id = 2) => [0.001]
        SELECT x FROM (VALUES (1::DECIMAL(38,2)), (0.001), (2)) v(x) ORDER BY x => [0.001, 1.000, 2.000]
        """);
  }

  @Test
  void keepsTheLargestScaleAcrossQueries() {
    assertResults(
        """
        SELECT sum(wide) FROM d.t UNION ALL SELECT sum(fine) FROM d.t ORDER BY 1 => [1.250, 1.252]
        SELECT wide, NULL FROM d.t WHERE id = 1 UNION SELECT fine, 'x' FROM d.t ORDER BY 1 => [0.001|x, 1.250|null, 1.251|x]
        WITH a AS (SELECT id, wide FROM d.t), b AS (SELECT id, fine FROM d.t) SELECT count(*) FROM (FROM a INTERSECT FROM b) => [0]
        SELECT id, wide AS x FROM d.t WHERE id = 1 UNION BY NAME SELECT fine AS x, id FROM d.t ORDER BY x => [2|0.001, 1|1.250, 1|1.251]
        SELECT wide FROM d.t WHERE id = 1 UNION SELECT 0.001 UNION SELECT 0.0001 ORDER BY 1 => [0.0001, 0.0010, 1.2500]
        SELECT count(*) FROM d.t WHERE wide IN (SELECT fine FROM d.t) => [0]
        SELECT count(*) FROM d.t a WHERE fine IN (SELECT wide FROM d.t b WHERE a.id = b.id) => [0]
        SELECT count(*) FROM d.t WHERE wide = ANY ([1.251]) => [0]
        SELECT wide IN [1.251, 7], list_contains([fine, 1.25], wide) FROM d.t WHERE id = 1 => [false|true]
        """);
  }

  @Test
  void keepsTheLargestScaleInAPlainUnionBesideARecursion() {
    assertResults(
        """
        %1$s u AS (SELECT id FROM d.t UNION ALL SELECT fine FROM d.t) SELECT sum(id) FROM u => [4.252]
        %1$s u AS (SELECT wide FROM d.t UNION ALL SELECT fine FROM d.t) SELECT sum(wide) FROM u => [2.502]
        %1$s u(x) AS (SELECT 1 UNION SELECT 2 UNION SELECT 1.25) SELECT sum(x) FROM u => [4.25]
        %1$s u(x) AS (SELECT 1 UNION SELECT 1 UNION ALL SELECT 1.25) SELECT sum(x) FROM u => [2.25]
        %1$s u(x) AS (WITH z AS (FROM r) FROM z UNION ALL SELECT 0.5) SELECT sum(x) FROM u => [3.5]
        %1$s u(x) AS ((FROM r UNION ALL FROM r ORDER BY 1 LIMIT 1) UNION ALL SELECT 0.5) SELECT sum(x) FROM u => [1.5]
        %1$s t(x) AS (SELECT id FROM d.t UNION ALL SELECT t.fine FROM d.t) SELECT sum(x) FROM t => [4.252]
        """
            .formatted(
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2),"));
  }

  @Test
  void castsAStringLiteralInAPlainUnionOfARecursiveList() {
    assertResults(
        """
        WITH RECURSIVE u(x) AS (SELECT 9 UNION ALL SELECT '10') SELECT max(x) FROM u => [10]
        WITH RECURSIVE u(x) AS (SELECT DATE '2024-01-01' UNION SELECT '2024-01-05') SELECT day(max(x + 1)) FROM u => [6]
        """);
  }

  @Test
  void keepsTheLargestScaleBesideARecursionWithAKey() {
    String recursion =
        "WITH RECURSIVE r(k, n) USING KEY (%s) AS (SELECT 1, 1 UNION ALL SELECT k, n + 1 FROM r WHERE n < (SELECT least(3, max(n) + 1) FROM recurring.r))";
    String query = " SELECT coalesce(wide, fine), n FROM d.t, r WHERE id = 2";

    assertResults(recursion.formatted("k") + query + " => [0.001|3]");
    assertResults(recursion.formatted("k, max(n)") + query + " => [0.001|3]");
    assertResults(recursion.formatted("k") + " SELECT '[7]'::JSON ->> 0, n FROM r => [7|3]");
    assertResults(recursion.formatted("k, sum(n)") + " SELECT n FROM r => [6]");
    assertThatThrownBy(() -> warehouse.query(recursion.formatted("k, sum(n)") + query))
        .hasMessageContaining("USING KEY");
  }

  @Test
  void describesTheLargestScale() {
    warehouse.execute("CREATE VIEW d.v AS SELECT coalesce(wide, fine) AS x FROM d.t");

    assertResults(
        """
        SELECT column_type FROM (DESCRIBE d.v) => [DECIMAL(38,3)]
        SELECT data_type FROM information_schema.columns WHERE table_name = 'v' => [DECIMAL(38,3)]
        SELECT column_type FROM (DESCRIBE SELECT * FROM d.v) => [DECIMAL(38,3)]
        DESCRIBE SELECT coalesce(wide, fine) FROM d.t => [COALESCE(wide, fine)|DECIMAL(38,3)|YES|null|null|null]
        """);
  }

  @Test
  void keepsTheTypeIfNoDigitIsLost() {
    assertResults(
        """
        SELECT coalesce(wide, 0.000) FROM d.t ORDER BY id => [1.25, 0.00]
        SELECT coalesce(wide, fine::DECIMAL(38,2)) FROM d.t ORDER BY id => [1.25, 0.00]
        SELECT coalesce(wide, 0.010) FROM d.t ORDER BY id => [1.25, 0.01]
        SELECT coalesce(wide, 0.011) FROM d.t ORDER BY id => [1.250, 0.011]
        """);
  }

  @Test
  void keepsTheLargestScaleInViewsAndWrites() {
    warehouse.execute(
        "CREATE VIEW d.v AS SELECT id, coalesce(wide, fine) AS x FROM d.t QUALIFY rank() OVER (ORDER BY id) > 0",
        "CREATE TABLE d.c AS FROM d.v",
        "UPDATE d.t SET fine = coalesce(wide, 0.002)",
        "MERGE INTO d.t USING d.c ON t.id = c.id WHEN MATCHED THEN UPDATE SET fine = coalesce(wide, fine + x)");

    assertResults(
        """
        SELECT x FROM d.c ORDER BY id => [1.250, 0.001]
        SELECT x FROM d.v ORDER BY id => [1.250, 0.003]
        """);
  }

  @Test
  void prunesAndDeletesByTheExactValueOfAConstant() {
    String condition = "fine = greatest(0::DECIMAL(38,2), 0.001)";

    assertThat(warehouse.query("SELECT id FROM d.t WHERE " + condition)).containsExactly("2");
    warehouse.execute("DELETE FROM d.t WHERE " + condition);
    assertThat(warehouse.query("SELECT id FROM d.t")).containsExactly("1");
  }

  @Test
  void findsALargerScaleInTheLastOfManyRows() {
    String rows =
        IntStream.range(0, 3_000)
            .mapToObj(id -> "(%d, %d.25, %s)".formatted(id, id, id % 3 == 0 ? "NULL" : "'a'"))
            .collect(joining(", "));

    assertThat(
            warehouse.query(
                "SELECT min(coalesce(wide, x)) FROM d.t, (VALUES %s, (0, 0.001, NULL)) v(k, x, s)"
                    .formatted(rows)))
        .containsExactly("0.001");
  }

  @Test
  void keepsTheLargestScaleAmongRowsOfOneShape() {
    assertResults(
        """
        SELECT min(x) FROM (VALUES ((SELECT sum(wide) FROM d.t)), (0.250), (0.125)) v(x) => [0.125]
        SELECT min(x) FROM (VALUES ((SELECT sum(wide) FROM d.t)), (0.125), (0.250), (0.375), (7), (NULL)) v(x) => [0.125]
        SELECT min(x) FROM (VALUES ((SELECT sum(wide) FROM d.t)), (0.250::DECIMAL(9,3)), (0.125::DECIMAL(9,3))) v(x) => [0.125]
        SELECT min(x) FROM (VALUES ((SELECT sum(wide) FROM d.t)), ('0.250'::DECIMAL(9,3)), ('0.125'::DECIMAL(9,3))) v(x) => [0.125]
        SELECT sum(x) FROM (VALUES (least(1::DECIMAL(38,2), 0.001)), (least(1::DECIMAL(38,2), 0.002))) v(x) => [0.003]
        SELECT min(x) FROM (VALUES (1::DECIMAL(38,2)), %s(0.125)) v(x) => [0.125]
        SELECT list_min([wide, %s0.125]) FROM d.t WHERE id = 1 => [0.125]
        """
            .formatted("(0.250), ".repeat(1_500), "0.250, ".repeat(1_500)));
  }

  @Test
  void keepsTheLargestScaleInUnpivot() {
    assertResults(
        """
        SELECT k, x FROM (SELECT sum(wide) AS a, sum(fine) AS b FROM d.t) UNPIVOT (x FOR k IN (a, b)) ORDER BY k => [a|1.250, b|1.252]
        SELECT id, k, x FROM d.t UNPIVOT (x FOR k IN (wide AS w, fine)) ORDER BY x => [2|fine|0.001, 1|w|1.250, 1|fine|1.251]
        UNPIVOT (SELECT wide, fine FROM d.t) ON wide, fine INTO NAME k VALUE x ORDER BY x => [fine|0.001, wide|1.250, fine|1.251]
        UNPIVOT (SELECT id, wide, fine FROM d.t) ON COLUMNS(* EXCLUDE id) INTO NAME k VALUE x ORDER BY x => [2|fine|0.001, 1|wide|1.250, 1|fine|1.251]
        SELECT k, x FROM d.t UNPIVOT (x FOR k IN ('wide', 'fine')) ORDER BY x => [fine|0.001, wide|1.250, fine|1.251]
        UNPIVOT (SELECT wide, fine FROM d.t) ON * INTO NAME k VALUE x ORDER BY x => [fine|0.001, wide|1.250, fine|1.251]
        """);
  }

  @Test
  void keepsTheKeysOfOrderByAndGroupBy() {
    assertResults(
        """
        SELECT 9, sum(wide) FROM d.t UNION ALL SELECT 0, sum(fine) FROM d.t ORDER BY sum(wide) => [9|1.250, 0|1.252]
        SELECT wide, t.id FROM d.t t UNION ALL SELECT 0.001, 0 UNION ALL SELECT 5, 7 ORDER BY t.id DESC => [5.000|7, null|2, 1.250|1, 0.001|0]
        SELECT wide, id AS k FROM d.t UNION ALL SELECT 0.001, 3 ORDER BY id => [1.250|1, null|2, 0.001|3]
        SELECT id AS k, wide AS id FROM d.t UNION ALL SELECT 3, 0.001 ORDER BY id => [3|0.001, 1|1.250, 2|null]
        SELECT coalesce(t.wide, fine) FROM d.t t GROUP BY coalesce(wide, t.fine) ORDER BY 1 => [0.001, 1.250]
        """);
  }

  @Test
  void keepsTheLargestScaleInFieldsOfStructs() {
    assertResults(
        """
        SELECT [{'k': 'a', 'v': sum(wide)}, {'k': 'b', 'v': sum(fine)}][2].v FROM d.t => [1.252]
        SELECT (CASE WHEN id = 1 THEN {'v': wide} ELSE {'v': fine} END).v FROM d.t ORDER BY id => [1.250, 0.001]
        """);
  }

  @Test
  void keepsAMaterializedViewOfAnEarlierReleaseOnANewTable() {
    String query = "SELECT least(sum(wide), sum(fine) * 0.5) AS x FROM d.t";
    long version =
        warehouse.execute(
            "CREATE MATERIALIZED VIEW d.m AS SELECT sum(wide) + sum(fine) AS x FROM d.t");
    // Release 0.3.0 accepted query, and stored the same partial aggregates for it.
    Change change = new Change.PutView(TableName.parse("d.m"), query, List.of(), "", "t", true);
    Committer committer = warehouse.getCommitService().getCommitter();
    try (Attempt attempt = committer.openMaintenanceAttempt()) {
      ChangeSet changes = new ChangeSet(List.of(change), ReadSet.EMPTY, "");
      assertThat(committer.submit(attempt, changes, ConflictChecker.CONSERVATIVE))
          .isInstanceOf(Outcome.Committed.class);
    }

    warehouse.execute("CREATE OR REPLACE TABLE d.t AS FROM d.t WHERE id = 2");
    assertThat(warehouse.query("FROM d.m")).containsExactly("0.0005");
    warehouse.commit(
        BaseVersion.OMITTED, new Operation.Restore(List.of(TableName.parse("d.t")), version));
    assertThat(warehouse.query("FROM d.m")).containsExactly("0.6260");
    assertThatThrownBy(() -> warehouse.execute("CREATE OR REPLACE TABLE d.t (wide DECIMAL(38,2))"))
        .hasMessageContaining("does not fit");
  }

  @Test
  void keepsTheDecimalsOfAString() {
    assertThat(warehouse.query("SELECT coalesce(wide, '0.001') FROM d.t WHERE id = 2"))
        .containsExactly("0.001");
  }

  @Test
  void keepsTheLargestScaleInALongStatement() {
    assertThat(
            warehouse.query(
                "SELECT coalesce(wide, fine) FROM d.t WHERE id = 2 AND day::TEXT IS DISTINCT FROM '%s'"
                    .formatted("x".repeat(256 << 10))))
        .containsExactly("0.001");
  }

  @Test
  void keepsTheLargestScaleBesideALongList() {
    String ids = IntStream.range(2, 50_000).mapToObj(Integer::toString).collect(joining(", "));

    assertResults(
        "SELECT coalesce(wide, fine) FROM d.t WHERE id IN (%s) => [0.001]".formatted(ids));
  }

  @Test
  void keepsTheLargestScaleInUnpackedColumns() {
    assertResults(
        """
        SELECT list_max([*COLUMNS('wide|fine')]) FROM d.t ORDER BY id => [1.251, 0.001]
        SELECT coalesce(*COLUMNS(['wide', 'fine'])) FROM d.t ORDER BY id => [1.250, 0.001]
        """);
  }

  @Test
  void repeatsAGroupKeyOfAJoinWithOtherQualifiers() {
    assertResults(
        "SELECT coalesce(t.wide, fine) FROM d.t t, range(2) r GROUP BY coalesce(wide, t.fine) ORDER BY 1 => [0.001, 1.250]");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/wide-decimals-are-refused.md",
      withExceptions = LockstepException.class)
  void keepsTheLargestScaleInAnUnpivotOfSeveralValues() {
    assertThat(
            warehouse.query(
                "SELECT max(x) FROM (FROM d.t, (SELECT 7 AS n)) UNPIVOT ((x, y) FOR k IN ((wide, id), (fine, n)))"))
        .containsExactly("1.251");
  }

  @Test
  void sortsAUnionWithAStarByAnExpressionOfItsOperand() {
    assertThat(
            warehouse.query(
                "SELECT wide + 0, * FROM (SELECT wide FROM d.t WHERE id = 1) UNION ALL SELECT 0.001, 1 ORDER BY wide + 0"))
        .containsExactly("0.001|1.00", "1.250|1.25");
  }

  @Test
  void keepsTheLargestScaleInTheDefaultOfLag() {
    assertResults("SELECT lag(wide, 1, fine) OVER () FROM d.t WHERE id = 2 => [0.001]");
  }

  @Test
  void refusesWhatItCannotKeep() {
    Assertions.assertAll(
        """
        SELECT count(*) FROM d.t WHERE [wide] = [fine] => cast both to one DECIMAL type
        SELECT lag([wide], 1, [fine]) OVER () FROM d.t => cast both to one type
        SELECT coalesce(repeat('9', 36)::DECIMAL(38,2), fine) FROM d.t => DECIMAL(38,3)
        """
            .lines()
            .map(line -> line.split(" => ", 2))
            .map(
                parts ->
                    () ->
                        assertThatThrownBy(() -> warehouse.query(parts[0]), "%s", parts[0])
                            .isInstanceOf(LockstepException.class)
                            .hasMessageContaining(parts[1])));
  }
}
