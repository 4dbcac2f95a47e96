package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void refusesWhatItCannotKeep() {
    Assertions.assertAll(
        """
        SELECT count(*) FROM d.t WHERE [wide] = [fine] => cast both to one DECIMAL type
        SELECT lag(wide, 1, fine) OVER () FROM d.t => cast both to one DECIMAL type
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
