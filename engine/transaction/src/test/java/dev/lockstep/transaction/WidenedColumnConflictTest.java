package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit widens a column, and then uses a condition or a key that depends on the width. */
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

  /** A cast of {@code wideKey} to {@code type} that rounds or wraps gives {@code key}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FLOAT         | DOUBLE        | 0.5  | 0.50000000001
          FLOAT         | DOUBLE        | 0.5  | 0.49999999999
          DECIMAL(9,2)  | DECIMAL(18,2) | 5.25 | 42949678.21
          DECIMAL(18,2) | DECIMAL(38,2) | 5.25 | 184467440737095521.41
          SMALLINT      | INTEGER       | 5    | 65541
          INTEGER       | BIGINT        | 5    | -4294967291
          """)
  void comparesWrittenKeysInTheWideType(String type, String wideType, String key, String wideKey) {
    for (String concurrentWrite :
        List.of("DELETE FROM fleet.t WHERE v = 1", "UPDATE fleet.t SET v = 3 WHERE v = 1")) {
      long base =
          warehouse.execute(
              "CREATE OR REPLACE TABLE fleet.t (k %s PRIMARY KEY, v INT)".formatted(type),
              "INSERT INTO fleet.t VALUES (%s, 1), (1, 2)".formatted(key));
      warehouse.execute(concurrentWrite);

      warehouse.assertRefused(
          ErrorCode.CONFLICT, () -> widenAndUpsert(base, wideType, wideKey, key));
      widenAndUpsert(base, wideType, wideKey, "-3", "7");

      assertThat(warehouse.query("FROM fleet.t WHERE v = 7")).hasSize(3);
    }
  }

  private void widenAndUpsert(long base, String wideType, String... keys) {
    warehouse.commit(
        BaseVersion.of(base),
        Operation.Sql.of("ALTER TABLE fleet.t ALTER k TYPE " + wideType),
        TestWarehouse.createUpsert(
            "fleet.t", Stream.of(keys).map("{'k':'%s','v':7}"::formatted).collect(joining(","))));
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
