package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionSchedulerTest {
  @Test
  void readsCatalogOnlyWhenCachedPointerStopsAdvancing(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      CompactionScheduler compactions =
          new CompactionScheduler(
              warehouse.context, warehouse.compactor, MaintenanceDuties.ALL, warehouse.metrics);
      long initialNanos = getConfirmedAtNanos(warehouse);
      for (int index = 0; index < 3; index++) {
        warehouse.createTable("table_" + index, false);
        warehouse.scheduler.advance(Duration.ofSeconds(2));
        compactions.startDueRounds();
      }
      assertThat(getConfirmedAtNanos(warehouse)).isEqualTo(initialNanos);

      warehouse.scheduler.advance(Duration.ofSeconds(2));
      compactions.startDueRounds();
      assertThat(getConfirmedAtNanos(warehouse)).isNotEqualTo(initialNanos);
    }
  }

  private static long getConfirmedAtNanos(MaintainedWarehouse warehouse) {
    return warehouse.context.heads().findCachedHead().orElseThrow().confirmedAtNanos();
  }
}
