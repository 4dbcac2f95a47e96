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
        BaseVersion.LATEST,
        new Operation.Restore(List.of(TableName.parse(EVENTS)), "version", () -> version));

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
  void countsTheColumnsThatViewsRecord() {
    for (int index = 0; index < 8; index++) {
      warehouse.execute(createView(index, 1_040_000));
    }
    String columns =
        IntStream.range(0, 400)
            .mapToObj(index -> "%s%d INTEGER".formatted("c".repeat(100), index))
            .collect(joining(", "));
    warehouse.execute("CREATE TABLE fleet.wide (%s)".formatted(columns));
    warehouse.execute("CREATE VIEW fleet.first_star AS SELECT * FROM fleet.wide");

    warehouse
        .assertRefused(
            ErrorCode.LIMIT_EXCEEDED,
            () -> warehouse.execute("CREATE VIEW fleet.second_star AS SELECT * FROM fleet.wide"))
        .contains("limit of 8388608");
  }

  private static String createView(int index, int length) {
    return "CREATE OR REPLACE VIEW fleet.view%d AS SELECT length('%s') AS length"
        .formatted(index, "x".repeat(length));
  }
}
