package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The conflict check reads a condition as its statement did, with the rewrites that need types. */
class TypedConditionConflictTest extends WarehouseTestBase {
  private static final String INSERT_ROW =
      "INSERT INTO fleet.t VALUES (10, 0, '{\"speed\": 80.3}', 16777217)";

  private long emptyVersion;
  private long rowVersion;

  @BeforeEach
  void createTable() {
    emptyVersion =
        warehouse.execute(
            "CREATE TABLE fleet.t (amount DECIMAL(12,2), n INT, payload JSON, c1 BIGINT)");
    rowVersion = warehouse.execute(INSERT_ROW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "payload.speed > 80",
        "json_extract(t.payload, '$.speed') <> 80",
        "abs(amount) < '10.004'",
        "n + 0 < '0.4' AND c1 % 2 = 1"
      })
  void conflictsWithARowThatTheStatementMatches(String condition) {
    updateRows(rowVersion, condition);

    warehouse.assertRefused(ErrorCode.CONFLICT, () -> updateRows(rowVersion, condition));
    warehouse.assertRefused(ErrorCode.CONFLICT, () -> updateRows(emptyVersion, condition));
    assertThat(warehouse.query("SELECT count(*), max(n) FROM fleet.t")).containsExactly("1|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"payload.speed = 80", "abs(amount) = '10.004'", "c1 % 2 = 0"})
  void ignoresARowThatTheStatementDoesNotMatch(String condition) {
    updateRows(emptyVersion, condition);

    assertThat(warehouse.query("SELECT count(*), max(n) FROM fleet.t")).containsExactly("1|0");
  }

  private void updateRows(long baseVersion, String condition) {
    warehouse.commit(
        BaseVersion.of(baseVersion),
        Operation.Sql.of("UPDATE fleet.t SET n = n + 1 WHERE " + condition),
        TestWarehouse.createAppend("fleet.events", "{'id':5}"));
  }
}
