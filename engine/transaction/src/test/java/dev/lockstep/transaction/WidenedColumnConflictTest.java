package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import org.junit.jupiter.api.Test;

/** A commit widens a column, and then evaluates a condition whose result depends on the width. */
class WidenedColumnConflictTest extends WarehouseTestBase {
  @Test
  void conflictsWithARowThatMatchesOnlyInTheWideType() {
    assertThatThrownBy(
            () ->
                deleteAfterInsert("FLOAT", "DOUBLE", "0.1", "v * 10 > 1 AND v * 10 < 2 AND id > 0"))
        .isInstanceOfSatisfying(
            LockstepException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void ignoresARowThatOverflowsOnlyInTheNarrowType() {
    deleteAfterInsert("INTEGER", "BIGINT", "2000000000", "v * v = 1");

    assertThat(readTable("fleet.t")).containsExactly("1|2000000000");
  }

  private void deleteAfterInsert(String type, String wideType, String value, String condition) {
    long base = warehouse.execute("CREATE TABLE fleet.t (id INT, v %s)".formatted(type));
    warehouse.execute("INSERT INTO fleet.t VALUES (1, %s)".formatted(value));
    warehouse.commit(
        BaseVersion.of(base),
        Operation.Sql.of("ALTER TABLE fleet.t ALTER v TYPE " + wideType),
        TestWarehouse.createDelete("fleet.t", condition));
  }
}
