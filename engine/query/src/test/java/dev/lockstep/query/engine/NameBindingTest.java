package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

/** Pruning and column selection never change what a name means. */
final class NameBindingTest extends EngineTestBase {
  @Test
  void doesNotPruneAThirdTableByAUsingColumn() {
    warehouse.createTable("f.a", "k INTEGER, x INTEGER");
    warehouse.createTable("f.b", "k INTEGER");
    warehouse.createTable("f.c", "k INTEGER, z INTEGER");
    warehouse.insert("f.a", row(1, 10));
    warehouse.insert("f.b", row(1));
    warehouse.insert("f.c", row(2, 10));

    """
    f.a JOIN f.b USING (k) JOIN f.c ON z = x WHERE k = 1
    f.a JOIN f.b USING (k) LEFT JOIN f.c ON z = x AND k = 1
    f.a NATURAL JOIN f.b, f.c WHERE k = 1
    f.c, f.a JOIN f.b USING (K) WHERE k = 1
    f.c JOIN (f.a FULL JOIN f.b USING (k)) ON k = 1
    f.a SEMI JOIN f.b USING (k) JOIN (SELECT * FROM f.c) ON z = x WHERE k = 1
    """
        .lines()
        .forEach(from -> assertThat(query("SELECT z FROM " + from)).as(from).isEqualTo("10"));
  }

  @Test
  void prefersAColumnToTheSessionFunctionOfItsName() {
    warehouse.createTable("f.t", "current_date INTEGER, current_schema VARCHAR");
    warehouse.insert("f.t", row(7, "stored"));

    assertThat(query("SELECT current_date, current_schema FROM f.t")).isEqualTo("7,stored");
    assertThat(query("SELECT current_date() FROM f.t WHERE current_date = 7"))
        .isEqualTo("2027-01-07");
    assertThat(query("SELECT current_date FROM (SELECT 1 AS current_date)")).isEqualTo("1");
    assertThat(query("SELECT current_date FROM (VALUES (2)) v(current_date)")).isEqualTo("2");
    assertThat(query("SELECT current_date AS current_date")).isEqualTo("2027-01-07");
  }

  @Test
  void readsAllColumnsForAStarInOrderBy() {
    warehouse.createTable("f.t", "k INTEGER, x INTEGER");
    warehouse.insert("f.t", row(1, 10), row(2, 5));

    assertThat(query("SELECT x FROM f.t ORDER BY x > 0, COLUMNS(*) LIMIT 1")).isEqualTo("10");
    assertThat(query("SELECT x FROM f.t ORDER BY ALL LIMIT 1")).isEqualTo("5");
  }

  @Test
  void doesNotPruneByTheNameOfAnUnaliasedConstant() {
    warehouse.createTable("f.t", "x INTEGER");
    warehouse.insert("f.t", row(1));

    assertThat(query("SELECT * FROM (SELECT NULL, x AS \"null\" FROM f.t) WHERE \"null\" IS NULL"))
        .isEqualTo("null,1");
  }

  @Test
  void countsAMatchedRowOfNulls() {
    warehouse.createTable("f.a", "k INTEGER");
    warehouse.createTable("f.t", "k INTEGER");
    warehouse.insert("f.a", row(1), row(2), row((Object) null));
    warehouse.insert("f.t", row(1), row((Object) null));
    String from = " FROM f.a LEFT JOIN f.t ON a.k IS NOT DISTINCT FROM t.k";

    assertThat(query("SELECT count(t.*), count(a.*), count(*)" + from)).isEqualTo("2,3,3");
    assertThat(query("SELECT count(t.*) OVER ()" + from)).isEqualTo("2;2;2");
    assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT *, count(t.*) OVER ()" + from));
  }
}
