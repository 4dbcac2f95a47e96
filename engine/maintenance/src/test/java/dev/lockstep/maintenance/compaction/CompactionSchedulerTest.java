package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.storage.ObjectSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

  @Test
  @Timeout(60)
  void reportsBulkLoadAsBacklogUntilMajorStepsHaveSortedIt(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("vehicles", true);
      Random random = new Random(1);
      for (long id = 0; id < 8; id++) {
        var row =
            MaintainedWarehouse.createRow(id, 1L, CompactionTest.generatePayload(random, 40_000));
        warehouse.commit(
            stager -> List.of(warehouse.stageRows(stager.withoutPacking(), table, List.of(row))));
      }
      CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
      CompactionScheduler compactions = createBlockingScheduler(warehouse, directory, mayCommit);

      waitForGauge(warehouse, compactions, warehouse.metrics.backlog, 8);
      mayCommit.complete(true);
      waitForGauge(warehouse, compactions, warehouse.metrics.backlog, 0);
      compactions.close();

      assertThat(warehouse.getTable(table).listEntries(Filter.all()))
          .allMatch(FileEntry::isCompacted);
      assertThat(warehouse.readRows(table)).hasSize(8);
    }
  }

  @Test
  @Timeout(60)
  void stopsReportingAFailingTableThatItNoLongerCompacts(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("events", false);
      for (long id = 0; id < 8; id++) {
        var row = MaintainedWarehouse.createRow(id, 1L, "payload");
        warehouse.commit(
            stager -> List.of(warehouse.stageRows(stager.withoutPacking(), table, List.of(row))));
      }
      warehouse.objects.deleteObjects(
          warehouse.objects.streamObjects("data/").map(ObjectSummary::key).toList());
      AtomicBoolean isOwner = new AtomicBoolean(true);
      MaintenanceDuties duties =
          new MaintenanceDuties() {
            @Override
            public boolean isCollector() {
              return false;
            }

            @Override
            public boolean ownsDataset(String dataset) {
              return isOwner.get();
            }
          };
      CompactionScheduler compactions =
          new CompactionScheduler(
              warehouse.context, warehouse.compactor, duties, warehouse.metrics);
      waitForGauge(warehouse, compactions, warehouse.metrics.failingTableCount, 1);

      isOwner.set(false);
      compactions.startDueRounds();
      compactions.close();

      assertThat(warehouse.metrics.failingTableCount).hasValue(0);
    }
  }

  @Test
  @Timeout(60)
  void reportsBacklogThatGrowsDuringBlockedRound(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("events", false);
      CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
      CompactionScheduler compactions = createBlockingScheduler(warehouse, directory, mayCommit);

      for (long id = 1; id <= 80; id++) {
        warehouse.writeRows(table, List.of(MaintainedWarehouse.createRow(id, 1L, "")));
        while (id == 40 && mayCommit.getNumberOfDependents() == 0) {
          advanceOneSecond(warehouse, compactions);
        }
      }
      waitForGauge(warehouse, compactions, warehouse.metrics.backlog, 80);
      mayCommit.complete(true);
      waitForGauge(warehouse, compactions, warehouse.metrics.backlog, 0);
      compactions.close();

      assertThat(warehouse.readRows(table)).hasSize(80);
    }
  }

  private static CompactionScheduler createBlockingScheduler(
      MaintainedWarehouse warehouse, Path directory, CompletableFuture<Boolean> mayCommit) {
    MaintenanceDuties duties =
        new MaintenanceDuties() {
          @Override
          public boolean isCollector() {
            return false;
          }

          @Override
          public boolean ownsDataset(String dataset) {
            return true;
          }

          @Override
          public void preloadFiles(TableName name, List<DataFile> files) {
            mayCommit.join();
          }
        };
    var compactor =
        new DatasetCompactor(
            warehouse.context, warehouse.engine, directory, duties, warehouse.metrics, 64 << 10);
    return new CompactionScheduler(warehouse.context, compactor, duties, warehouse.metrics);
  }

  private static void waitForGauge(
      MaintainedWarehouse warehouse,
      CompactionScheduler compactions,
      AtomicLong gauge,
      long expectedValue) {
    while (gauge.get() != expectedValue) {
      advanceOneSecond(warehouse, compactions);
    }
  }

  private static void advanceOneSecond(
      MaintainedWarehouse warehouse, CompactionScheduler compactions) {
    warehouse.scheduler.advance(Duration.ofSeconds(1));
    compactions.startDueRounds();
    warehouse.scheduler.sleep(Duration.ofMillis(10));
  }

  private static long getConfirmedAtNanos(MaintainedWarehouse warehouse) {
    return warehouse.context.heads().findCachedHead().orElseThrow().confirmedAtNanos();
  }
}
