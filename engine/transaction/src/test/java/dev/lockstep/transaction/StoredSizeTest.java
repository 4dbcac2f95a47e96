package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds on the conditions and definitions that metadata holds. */
class StoredSizeTest extends WarehouseTestBase {
  @ParameterizedTest
  @ValueSource(ints = {45, 46, 47, 48, 63, 100})
  void deletesByDeepCondition(int levelCount) {
    String condition = "id = 1";
    for (int level = 0; level < levelCount; level++) {
      condition =
          (level % 2 == 0 ? "(id < %d AND %s)" : "(distance = %d OR %s)")
              .formatted(1_000 + level, condition);
    }

    long version =
        warehouse.commit(BaseVersion.LATEST, TestWarehouse.createDelete(EVENTS, condition));
    warehouse.commit(
        BaseVersion.LATEST, new Operation.Restore(List.of(TableName.parse(EVENTS)), version));

    assertThat(readTable(EVENTS)).containsExactly("9|null");
  }

  @Test
  void limitsLengthOfViews() {
    warehouse
        .assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> warehouse.execute(createView(0, 1_100_000)))
        .contains("limit of 1048576");
    for (int index = 0; index < 8; index++) {
      warehouse.execute(createView(index, 1_000_000));
    }

    warehouse
        .assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> warehouse.execute(createView(8, 1_000_000)))
        .contains("limit of 8388608");
    warehouse.execute(createView(7, 1_000_001), createView(8, 1_000));
    assertThat(warehouse.query("FROM fleet.view7")).containsExactly("1000001");
  }

  @Test
  void limitsTextsWithoutTheColumnsThatViewsRecord() {
    createWideTable(400, 100);
    warehouse.execute("CREATE VIEW fleet.first_star AS SELECT * FROM fleet.wide");
    for (int index = 0; index < 8; index++) {
      warehouse.execute(createView(index, 1_048_000) + " FROM (FROM fleet.wide)");
    }
    warehouse.execute(
        createView(8, 16_000), "CREATE VIEW fleet.second_star AS SELECT * FROM fleet.wide");

    assertThat(warehouse.query("SELECT count(*) FROM fleet.second_star")).containsExactly("0");
    warehouse
        .assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> warehouse.execute(createView(9, 17_000)))
        .contains("limit of 8388608");
  }

  @Test
  void countsTheColumnsThatViewsRecord() {
    createWideTable(2_000, 250);
    String statement = "CREATE OR REPLACE VIEW fleet.star%d AS SELECT * FROM fleet.wide";
    for (int index = 0; index < 31; index++) {
      warehouse.execute(statement.formatted(index));
    }

    warehouse
        .assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> warehouse.execute(statement.formatted(31)))
        .contains("limit of 16777216");
    warehouse.execute(statement.formatted(30), createView(0, 1_048_000));
    assertThat(warehouse.query("FROM fleet.view0")).containsExactly("1048000");
  }

  private void createWideTable(int columnCount, int prefixLength) {
    warehouse.execute(
        IntStream.range(0, columnCount)
            .mapToObj(index -> "%s%d INTEGER".formatted("c".repeat(prefixLength), index))
            .collect(joining(", ", "CREATE TABLE fleet.wide (", ")")));
  }

  private static String createView(int index, int length) {
    return "CREATE OR REPLACE VIEW fleet.view%d AS SELECT length('%s') AS length"
        .formatted(index, "x".repeat(length));
  }
}
