package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A WHERE clause means what it does in DuckDB, whether or not the client asks for a row count. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ConditionMeaningTest extends WarehouseTestBase {
  @Parameter boolean countsDeletedRows;

  @Test
  void keepsARowDeletedWhateverElseTheScanReads() {
    warehouse.execute(
        "CREATE TABLE fleet.t (k INT, v VARCHAR)", "INSERT INTO fleet.t VALUES (1, 'abc')");
    executeSql("DELETE FROM t WHERE k < 2 OR v::INT = 7");
    executeSql("INSERT INTO t VALUES (2, '8')");
    executeSql("DELETE FROM t WHERE k = 2");

    assertThat(readTable("fleet.t")).isEmpty();
  }

  @Test
  void refusesAConditionThatFails() {
    warehouse.execute(
        "CREATE TABLE fleet.t (ts TIMESTAMPTZ, tz VARCHAR)",
        "INSERT INTO fleet.t VALUES ('2020-01-01', 'Europe/Paris'), ('2027-01-01', 'unknown')");

    for (String condition :
        List.of(
            "ts AT TIME ZONE 'Europe/Berlinn' < '2019-01-01'",
            "(ts AT TIME ZONE tz) < TIMESTAMP '2026-06-01'",
            "ts < now() AT TIME ZONE 'Europe/Berlinn'",
            "ts::DATE = '01/01/2020'",
            "ts = 2020-01-01",
            "CAST(tz AS INT) <> 7",
            "tz = current_setting('TimeZone')")) {
      warehouse.assertRefused(
          ErrorCode.INVALID_SQL, () -> executeSql("DELETE FROM t WHERE " + condition));
      warehouse.assertRefused(
          ErrorCode.INVALID_SQL,
          () ->
              warehouse.commit(
                  BaseVersion.LATEST, TestWarehouse.createDelete("fleet.t", condition)));
    }
    assertThat(readTable("fleet.t")).hasSize(2);
  }

  @Test
  void bindsAListParameterAfterIn() {
    executeSql("UPDATE vehicles SET trips = 0 WHERE id IN $1", List.of(3L, 9L));
    executeSql("DELETE FROM vehicles WHERE id IN $1", List.of(1L, 2L));
    executeSql("DELETE FROM vehicles WHERE id + 1 IN $1", List.of(10L));
    executeSql("DELETE FROM vehicles WHERE id IN $1", List.of());
    assertThat(readTable(VEHICLES)).containsExactly("3|South|0");

    executeSql("DELETE FROM vehicles WHERE depot IN $1", "North or South");
    assertThat(readTable(VEHICLES)).isEmpty();
  }

  @Test
  void changesTheRowsThatAGuardedCastSelects() {
    warehouse.execute(
        "CREATE TABLE fleet.t (kind VARCHAR, v VARCHAR, n INT)",
        "INSERT INTO fleet.t VALUES ('text', 'abc', 0), ('int', '7', 0), ('int', '8', 0)");

    executeSql("UPDATE t SET n = 1 WHERE kind = 'text' OR v::INT = 7");
    assertThat(readTable("fleet.t")).containsExactly("int|7|1", "int|8|0", "text|abc|1");
    executeSql("DELETE FROM t WHERE kind = 'text' OR v::INT = 7");
    assertThat(readTable("fleet.t")).containsExactly("int|8|0");
  }

  @Test
  void namesStructFieldsAfterTheColumns() {
    warehouse.execute(
        "CREATE TABLE fleet.t (a INT, b INT)", "INSERT INTO fleet.t VALUES (1, 2), (3, 4)");
    executeSql("DELETE FROM t WHERE struct_pack(a, b) <> {'a': 1, 'b': 2}");

    assertThat(readTable("fleet.t")).containsExactly("1|2");
  }

  @Test
  void conflictsWithLaterRowsOnWhichAConditionIsTrueOrFails() {
    warehouse.commit(initialBase, TestWarehouse.createAppend(EVENTS, "{'id':4,'distance':40000}"));

    for (String condition : List.of("events.id % 2 = 0", "distance::SMALLINT = 100")) {
      warehouse.assertRefused(
          ErrorCode.CONFLICT,
          () -> warehouse.commit(initialBase, TestWarehouse.createDelete(EVENTS, condition)));
    }
    warehouse.commit(initialBase, TestWarehouse.createDelete(EVENTS, "events.id % 2 = 1"));
    assertThat(readTable(EVENTS)).containsExactly("4|40000");
  }

  private void executeSql(String sql, Object... parameters) {
    warehouse.commit(
        BaseVersion.LATEST,
        new Operation.Sql(
            sql, List.of(parameters), new Operation.SqlOptions("fleet", countsDeletedRows, null)));
  }

  @Test
  void deletesTheRowsThatAListOfDecimalsSelects() {
    warehouse.execute(
        "CREATE TABLE fleet.amounts (v DECIMAL(38, 2))",
        "INSERT INTO fleet.amounts VALUES (0), (5), (7)");
    List<String> kept =
        warehouse.query("FROM fleet.amounts WHERE NOT (v IN [0.001, 7]) ORDER BY v");

    warehouse.execute("DELETE FROM fleet.amounts WHERE v IN [0.001, 7]");

    assertThat(readTable("fleet.amounts")).isEqualTo(kept).containsExactly("0.00", "5.00");
  }
}
