package dev.lockstep.maintenance.growth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The metadata cost of a query. CommitCostTest covers commits, over more of them than a query
 * needs.
 */
class GrowthTest {
  /** One full cycle of a manifest's buffer of recent entries. */
  private static final int SAMPLE_COUNT = 17;

  @Test
  void queryCostStaysFlatFrom200To20000Tables(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      GrowthProbe probe = new GrowthProbe(warehouse);
      probe.addTablesUpTo(200);
      GrowthProbe.Cost small = probe.measureCost(SAMPLE_COUNT, 1);
      probe.addTablesUpTo(20_000);
      assertAtMostDoubled(small, probe.measureCost(SAMPLE_COUNT, 1));
    }
  }

  @Test
  void queryCostStaysFlatFrom10To10000Versions(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      GrowthProbe probe = new GrowthProbe(warehouse);
      probe.addTablesUpTo(200);
      probe.addVersionsUpTo(10);
      GrowthProbe.Cost small = probe.measureCost(SAMPLE_COUNT, 1);
      probe.addVersionsUpTo(10_000);
      assertAtMostDoubled(small, probe.measureCost(SAMPLE_COUNT, 1));
    }
  }

  private static void assertAtMostDoubled(GrowthProbe.Cost small, GrowthProbe.Cost large) {

    assertThat(large.queryRequests()).isPositive().isLessThanOrEqualTo(2 * small.queryRequests());
    assertThat(large.queryBytes()).isPositive().isLessThanOrEqualTo(2 * small.queryBytes());
  }
}
