package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.JsonRows;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table of one file is read in its stored order. */
class StagingOrderTest extends WarehouseTestBase {
  private static final String TRIPS = "fleet.trips";
  private static final int ROW_COUNT = 3_000;
  private static final int TENANT_COUNT = 3;

  @Test
  void sortsALargeCommitByTheClustering() {
    createTable("CLUSTER BY (tenant)");

    assertThat(replaceRows(ROW_COUNT)).startsWith("0|0", "0|3").endsWith("2|2999");
    assertThat(replaceRows(TENANT_COUNT + 1)).containsExactly("0|0", "1|1", "2|2", "0|3");
  }

  @Test
  void sortsByTheColumnOfARowPolicyOnceItIsLoaded() {
    createTable("");
    warehouse.commit(
        BaseVersion.LATEST,
        Operation.Sql.of(
            "CREATE POLICY own ON fleet.trips USING (tenant = lockstep_claim('tenant'))"));

    assertThat(replaceRows(ROW_COUNT)).startsWith("0|0", "1|1");
    Deadline deadline = Deadline.createAfter(MonotonicClock.SYSTEM, Duration.ofMinutes(1));
    while (!replaceRows(ROW_COUNT).get(1).equals("0|3")) {
      assertThat(deadline.hasPassed()).isFalse();
    }
  }

  private void createTable(String clause) {
    warehouse.commit(
        BaseVersion.LATEST,
        Operation.Sql.of("CREATE TABLE fleet.trips (tenant BIGINT, id BIGINT) " + clause));
  }

  private List<String> replaceRows(int rowCount) {
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(id -> "{\"tenant\":%d,\"id\":%d}".formatted(id % TENANT_COUNT, id))
            .collect(Collectors.joining(",", "[", "]"));
    warehouse.commit(
        BaseVersion.LATEST,
        new Operation.Overwrite(TableName.parse(TRIPS), "true", RowInput.of(JsonRows.parse(rows))));
    return warehouse.query("SELECT * FROM " + TRIPS);
  }
}
