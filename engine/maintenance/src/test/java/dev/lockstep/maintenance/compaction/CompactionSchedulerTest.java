package dev.lockstep.maintenance.compaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import dev.lockstep.storage.ObjectSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      CompactionScheduler compactions = createScheduler(warehouse, isOwner);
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

  @ParameterizedTest
  @CsvSource({"P30D, 420", "PT20S, 60"})
  @Timeout(120)
  void appliesDeleteInTimeAfterStartUnderLongPeriod(
      Duration laterPeriod, int maxDelaySeconds, @TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      warehouse.context.retention().setPolicy(new RetentionPolicy(Duration.ofDays(30)));
      CompactionScheduler compactions =
          new CompactionScheduler(
              createSynchronousContext(warehouse),
              warehouse.compactor,
              MaintenanceDuties.ALL,
              warehouse.metrics);
      warehouse.context.retention().setPolicy(new RetentionPolicy(laterPeriod));
      TableName table = warehouse.createTable("events", false);
      String payload = CompactionTest.generatePayload(new Random(1), 1 << 20);
      warehouse.writeRows(
          table,
          List.of(
              MaintainedWarehouse.createRow(1, 1L, payload),
              MaintainedWarehouse.createRow(2, 1L, "deleted")));
      warehouse.compactFully();
      warehouse.deleteRows(table, "id = 2");

      for (int second = 0; second < maxDelaySeconds; second++) {
        warehouse.scheduler.advance(Duration.ofSeconds(1));
        compactions.startDueRounds();
      }
      compactions.close();

      assertThat(warehouse.getTable(table).listEntries(Filter.all()))
          .noneMatch(FileEntry::isDelete);
      assertThat(warehouse.readRows(table)).hasSize(1);
    }
  }

  /** A compactor that has just taken over gets every leaf from the store, while writers wait. */
  @Test
  @Timeout(120)
  void readsIndexesOfTablesWithLongBacklogsConcurrently(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      List<TableName> tables =
          List.of(warehouse.createTable("first", false), warehouse.createTable("second", false));
      for (long id = 0; id < 200; id++) {
        var rows = List.of(MaintainedWarehouse.createRow(id, 1L, ""));
        warehouse.commit(
            stager ->
                tables.stream().map(name -> warehouse.stageRows(stager, name, rows)).toList());
      }
      List<Set<NodeRef>> leavesByTable =
          List.copyOf(Lists.transform(tables, name -> listLeaves(warehouse, name)));
      Set<Set<NodeRef>> unreadLeaves = ConcurrentHashMap.newKeySet();
      unreadLeaves.addAll(leavesByTable);
      CountDownLatch bothRead = new CountDownLatch(2);
      CompletableFuture<Boolean> wasConcurrent = new CompletableFuture<>();
      MaintenanceContext context =
          warehouse.createContext(
              refs -> {
                if (unreadLeaves.removeIf(leaves -> !Collections.disjoint(leaves, refs))) {
                  bothRead.countDown();
                  wasConcurrent.complete(
                      Uninterruptibles.awaitUninterruptibly(bothRead, Duration.ofSeconds(30)));
                }
                return warehouse.context.nodes().readNodes(refs);
              });
      CompactionScheduler compactions =
          new CompactionScheduler(
              context, warehouse.compactor, MaintenanceDuties.ALL, warehouse.metrics);

      try (var _ = context.snapshots()) {
        while (warehouse.metrics.compactedEntryCount.sum() < 400) {
          advanceOneSecond(warehouse, compactions);
        }
        waitForGauge(warehouse, compactions, warehouse.metrics.backlog, 0);
        compactions.close();
      }

      assertThat(wasConcurrent).isCompletedWithValue(true);
    }
  }

  @Test
  void takesOverDatasetWithoutWaitingForNextListing(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("events", false);
      appendRows(warehouse, table, 200);
      AtomicBoolean isOwner = new AtomicBoolean(false);
      CompactionScheduler compactions = createScheduler(warehouse, isOwner);
      compactions.startDueRounds();

      isOwner.set(true);
      compactions.startDueRounds();

      waitForEmptyBacklog(warehouse, table);
      compactions.close();
    }
  }

  @Test
  void compactsLongBacklogThatNewCompactorHasNotReachedYet(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("events", false);
      AtomicBoolean isOwner = new AtomicBoolean(true);
      CompactionScheduler compactions = createScheduler(warehouse, isOwner);
      compactions.startDueRounds();
      isOwner.set(false);
      appendRows(warehouse, table, CompactionScheduler.HANDOVER_BACKLOG);

      warehouse.scheduler.advance(Duration.ofSeconds(5));
      compactions.startDueRounds();

      waitForEmptyBacklog(warehouse, table);
      compactions.close();
    }
  }

  @Test
  void takesOverATableWhoseDeleteConditionsDoNotShrink(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("stalled", false);
      appendRows(warehouse, table, 3);
      String ids =
          LongStream.range(0, 50_000).mapToObj(id -> String.valueOf(2 * id)).collect(joining(","));
      while (warehouse.getTable(table).estimatePredicateBytes()
          < BacklogThrottle.MAX_PREDICATE_BYTES / 2) {
        warehouse.deleteRows(table, "id IN (%s)".formatted(ids));
      }
      CompactionScheduler compactions = createSubstitute(warehouse);

      for (int count = 0; count < 30; count++) {
        warehouse.scheduler.advance(TableOwnership.STALL_TIMEOUT);
        compactions.startDueRounds();
      }
      compactions.close();

      assertThat(warehouse.getTable(table).estimatePredicateBytes()).isZero();
    }
  }

  @Test
  void takesOverOnlyTheTableWhoseLongBacklogDoesNotShrink(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName stalledTable = warehouse.createTable("stalled", false);
      TableName otherTable = warehouse.createTable("other", false);
      appendRows(warehouse, stalledTable, TableOwnership.STALLED_BACKLOG);
      appendRows(warehouse, otherTable, 3);
      CompactionScheduler compactions = createSubstitute(warehouse);
      compactions.startDueRounds();
      assertThat(warehouse.getTable(stalledTable).getBacklog())
          .isEqualTo(TableOwnership.STALLED_BACKLOG);

      for (int count = 0; count < 30; count++) {
        warehouse.scheduler.advance(TableOwnership.STALL_TIMEOUT);
        compactions.startDueRounds();
      }
      compactions.close();

      assertThat(warehouse.getTable(stalledTable).getBacklog())
          .isLessThan(CompactionScheduler.HANDOVER_BACKLOG);
      assertThat(warehouse.getTable(otherTable).getBacklog()).isEqualTo(3);
    }
  }

  @Test
  void compactsOnlyItsOwnTablesUntilItIsAssignedTheOthers(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName ownTable = warehouse.createTable("own", false);
      TableName otherTable = warehouse.createTable("other", false);
      appendRows(warehouse, ownTable, 3);
      appendRows(warehouse, otherTable, 3);
      Set<String> ownedNames = Sets.newConcurrentHashSet(List.of("own"));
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
            public Predicate<String> createTableFilter(String dataset) {
              return ownedNames::contains;
            }
          };
      CompactionScheduler compactions =
          new CompactionScheduler(
              createSynchronousContext(warehouse), warehouse.compactor, duties, warehouse.metrics);
      for (int minute = 0; minute < 30; minute++) {
        warehouse.scheduler.advance(Duration.ofMinutes(1));
        compactions.startDueRounds();
      }
      assertThat(warehouse.getTable(ownTable).getBacklog()).isZero();
      assertThat(warehouse.getTable(otherTable).getBacklog()).isEqualTo(3);

      ownedNames.add("other");
      warehouse.scheduler.advance(Duration.ofMinutes(1));
      compactions.startDueRounds();
      compactions.close();

      assertThat(warehouse.getTable(otherTable).getBacklog()).isZero();
    }
  }

  @Test
  @Timeout(60)
  void compactsBusyDatasetWhileOtherDatasetsHoldAllPermits(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName table = warehouse.createTable("events", false);
      CompletableFuture<Boolean> mayCheck = new CompletableFuture<>();
      CompactionScheduler compactions =
          new CompactionScheduler(
              warehouse.context,
              warehouse.compactor,
              blockOtherChecks(table.dataset(), mayCheck),
              warehouse.metrics);
      var rows = List.of(MaintainedWarehouse.createRow(1, 1L, ""));
      for (int count = 0; count < 26; count++) {
        warehouse.commit(
            stager ->
                Stream.generate(() -> warehouse.stageRows(stager, table, rows)).limit(20).toList());
      }
      startRoundsUntil(compactions, () -> warehouse.getTable(table).getBacklog() < 128);
      for (int index = 0; index < CompactionScheduler.MAX_CONCURRENT_ROUNDS; index++) {
        Change creation = new Change.CreateDataset("quiet_" + index);
        warehouse.commit(_ -> List.of(creation));
      }
      warehouse.scheduler.advance(Duration.ofSeconds(6));
      try {
        startRoundsUntil(
            compactions,
            () -> mayCheck.getNumberOfDependents() == CompactionScheduler.MAX_CONCURRENT_ROUNDS);

        appendRows(warehouse, table, 160);

        startRoundsUntil(compactions, () -> warehouse.getTable(table).getBacklog() < 128);
      } finally {
        mayCheck.complete(true);
        compactions.close();
      }
      assertThat(warehouse.readRows(table)).hasSize(680);
    }
  }

  /**
   * Returns duties that block the background checks of all datasets but {@code unblockedDataset}.
   */
  private static MaintenanceDuties blockOtherChecks(
      String unblockedDataset, CompletableFuture<Boolean> mayCheck) {
    Thread testThread = Thread.currentThread();
    return new MaintenanceDuties() {
      @Override
      public boolean isCollector() {
        return false;
      }

      @Override
      public boolean ownsDataset(String dataset) {
        return dataset.equals(unblockedDataset)
            || Thread.currentThread().equals(testThread)
            || mayCheck.join();
      }
    };
  }

  private static void startRoundsUntil(CompactionScheduler compactions, BooleanSupplier condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      assertThat(stopwatch.elapsed()).isLessThan(Duration.ofSeconds(30));
      compactions.startDueRounds();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** Returns the scheduler of a node that owns no table, but substitutes for all. */
  private static CompactionScheduler createSubstitute(MaintainedWarehouse warehouse) {
    MaintenanceDuties duties =
        new MaintenanceDuties() {
          @Override
          public boolean isCollector() {
            return false;
          }

          @Override
          public boolean ownsDataset(String dataset) {
            return false;
          }

          @Override
          public Optional<Predicate<String>> createSubstituteFilter(String dataset) {
            return Optional.of(_ -> true);
          }
        };
    return new CompactionScheduler(
        createSynchronousContext(warehouse), warehouse.compactor, duties, warehouse.metrics);
  }

  private static void appendRows(MaintainedWarehouse warehouse, TableName table, int commitCount) {
    for (long id = 0; id < commitCount; id++) {
      warehouse.writeRows(table, List.of(MaintainedWarehouse.createRow(id, 1L, "")));
    }
  }

  /** Starts no further round. */
  private static void waitForEmptyBacklog(MaintainedWarehouse warehouse, TableName table) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (warehouse.getTable(table).getBacklog() > 0) {
      assertThat(stopwatch.elapsed()).isLessThan(Duration.ofMinutes(1));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private static CompactionScheduler createScheduler(
      MaintainedWarehouse warehouse, AtomicBoolean isOwner) {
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
    return new CompactionScheduler(
        warehouse.context, warehouse.compactor, duties, warehouse.metrics);
  }

  /** Returns the nodes that a listing of a table reads, and its summary does not. */
  private static Set<NodeRef> listLeaves(MaintainedWarehouse warehouse, TableName name) {
    Set<NodeRef> readRefs = new HashSet<>();
    NodeReader reader =
        refs -> {
          readRefs.addAll(refs);
          return warehouse.context.nodes().readNodes(refs);
        };
    Table table = new Table(reader, name, warehouse.getTable(name).getManifestRef());
    var _ = table.findSummary();
    Set<NodeRef> summaryRefs = Set.copyOf(readRefs);
    var _ = table.listEntries(Filter.all());
    readRefs.removeAll(summaryRefs);
    assertThat(readRefs).isNotEmpty();
    return readRefs;
  }

  /** Returns a context in which {@code startDueRounds} returns only after its rounds. */
  private static MaintenanceContext createSynchronousContext(MaintainedWarehouse warehouse) {
    MaintenanceContext context = warehouse.context;
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("execute")) {
                return method.invoke(context.scheduler(), arguments);
              }
              ((Runnable) arguments[0]).run();
              return null;
            });
    return new MaintenanceContext(
        context.catalog(),
        context.store(),
        context.nodes(),
        context.committer(),
        context.heads(),
        context.retention(),
        context.snapshots(),
        scheduler);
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
