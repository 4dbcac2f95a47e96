package dev.lockstep.maintenance.compaction;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.maintenance.InterceptingStore;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionTest {
  private MaintainedWarehouse warehouse;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1,true,65536",
    "2,true,65536",
    "3,true,65536",
    "4,true,65536",
    "5,false,65536",
    "6,false,65536",
    "7,true,2",
    "8,true,8",
    "9,true,256",
    "10,false,8"
  })
  void keepsRowsEqualToModelWhenPlannedAtStaleVersions(
      long seed, boolean keyed, long maxOutputKib, @TempDir Path directory) {
    warehouse.close();
    warehouse = new MaintainedWarehouse(directory, maxOutputKib << 10);
    Random random = new Random(seed);
    TableName table = warehouse.createTable("rows", keyed);
    List<List<Object>> expected = new ArrayList<>();
    List<Snapshot> snapshots = new ArrayList<>(List.of(warehouse.getLatest()));
    for (int step = 0; step < 80; step++) {
      int action = random.nextInt(10);
      if (action < 5) {
        int payloadBytes = random.nextInt(8) == 0 ? (int) Math.min(100_000, maxOutputKib << 9) : 4;
        List<List<Object>> rows =
            random
                .longs(0, 30)
                .distinct()
                .limit(1 + random.nextInt(12))
                .mapToObj(
                    id ->
                        createRow(
                            id,
                            random.nextInt(6) == 0 ? null : random.nextLong(4),
                            generatePayload(random, payloadBytes)))
                .toList();
        warehouse.writeRows(table, rows);
        rows.forEach(
            row -> expected.removeIf(old -> keyed && old.getFirst().equals(row.getFirst())));
        expected.addAll(rows);
      } else if (action < 7) {
        int columnIndex = random.nextInt(3) == 0 ? 0 : 1;
        Long value = random.nextLong(columnIndex == 0 ? 30 : 4);
        warehouse.deleteRows(table, (columnIndex == 0 ? "id = " : "customer = ") + value);
        expected.removeIf(row -> value.equals(row.get(columnIndex)));
      } else {
        Snapshot stale = snapshots.get(Math.max(0, snapshots.size() - 1 - random.nextInt(4)));
        warehouse.compact(stale, random.nextInt(6) == 0 ? random.nextLong(stale.getVersion()) : -1);
        assertSameRows(warehouse.readRows(table), expected);
      }
      snapshots.add(warehouse.getLatest());
    }

    warehouse.scheduler.setWallClockShift(Duration.ofHours(1));
    warehouse.compactUntilIdle(
        Long.MAX_VALUE - 1, /* maxRoundCount= */ maxOutputKib < 65_536 ? 40 : 5);
    assertThat(warehouse.metrics.failureCount.sum()).isZero();
    assertSameRows(warehouse.readRowsCold(new VersionSelector.Latest(), table), expected);
    assertThat(warehouse.getTable(table).listEntries(Filter.all())).noneMatch(FileEntry::isDelete);
    assertThat(warehouse.getTable(table).getBacklog()).isZero();
  }

  @Test
  void doesNotExposeOlderRowOfDeletedKey() {
    TableName table = warehouse.createTable("vehicles", true);
    List<Object> other = createRow(2, 1L, generatePayload(new Random(1), 500_000));
    warehouse.writeRows(table, List.of(createRow(1, 1L, "old"), other));
    warehouse.compactFully();
    warehouse.writeRows(table, List.of(createRow(1, 2L, "new")));
    warehouse.writeRows(table, List.of(createRow(3, 3L, "kept")));
    warehouse.deleteRows(table, "customer = 2");

    warehouse.compact(warehouse.getLatest(), -1);

    assertThat(warehouse.getTable(table).listEntries(Filter.all()))
        .anyMatch(entry -> entry.content() instanceof EntryContent.EqualityDelete);
    assertSameRows(warehouse.readRows(table), List.of(other, createRow(3, 3L, "kept")));
  }

  @Test
  void keepsDeleteAndUpsertThatCommitWhileItRuns() {
    TableName table = warehouse.createTable("vehicles", true);
    warehouse.writeRows(table, List.of(createRow(1, 1L, "deleted")));
    warehouse.writeRows(table, List.of(createRow(2, 2L, "replaced")));
    warehouse.store.runOnce(
        InterceptingStore.Point.BEFORE_DATA_PUT,
        () -> {
          warehouse.deleteRows(table, "customer = 1");
          warehouse.writeRows(table, List.of(createRow(2, 2L, "latest")));
        });

    warehouse.compact(warehouse.getLatest(), -1);

    assertThat(warehouse.metrics.compactedEntryCount.sum()).isEqualTo(2);
    assertThat(warehouse.readRows(table)).containsExactly(createRow(2, 2L, "latest"));
  }

  @Test
  void refusesCompactorThatWakesAfterItsSuccessorAndCleanup(@TempDir Path directory) {
    TableName table = warehouse.createTable("events", false);
    warehouse.writeRows(table, List.of(createRow(1, 1L, "a")));
    warehouse.writeRows(table, List.of(createRow(2, 2L, "b")));
    warehouse.store.runOnce(
        InterceptingStore.Point.BEFORE_DATA_PUT,
        () -> {
          Snapshot latest = warehouse.getLatest();
          new DatasetCompactor(
                  warehouse.context,
                  warehouse.engine,
                  directory,
                  MaintenanceDuties.ALL,
                  warehouse.metrics)
              .compactTables(latest, List.of(latest.getTable(table)), latest.getVersion());
          warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(2));
        });

    warehouse.compact(warehouse.getLatest(), -1);

    assertThat(warehouse.metrics.compactionCount.sum()).isEqualTo(1);
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(2);
    assertThat(warehouse.orphanScanner.scan(false).orphanCount()).isEqualTo(1);
  }

  @Test
  void keepsFileCountAndWriteAmplificationLogarithmic() {
    Random random = new Random(1);
    TableName table = warehouse.createTable("events", false);
    int fileBytes = 20_000;
    for (int i = 1; i <= 256; i++) {
      warehouse.writeRows(table, List.of(createRow(i, 1L, generatePayload(random, fileBytes))));
      if (i % 4 == 0) {
        warehouse.compact(warehouse.getLatest(), -1);
        assertThat(warehouse.getTable(table).listEntries(Filter.all())).hasSizeLessThanOrEqualTo(8);
      }
    }
    assertThat(warehouse.metrics.compactionBytesWritten.sum()).isLessThan(8L * 256 * fileBytes);
  }

  // Compares hashes, so that a failure does not print megabytes of payload.
  private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    Function<List<Object>, String> describe =
        row -> row.subList(0, 2) + "#" + row.get(2).hashCode();
    assertThat(actual.stream().map(describe))
        .containsExactlyInAnyOrderElementsOf(expected.stream().map(describe).toList());
  }

  @Test
  void rewritesOldRowsOnceWhileRecentOnesAreOverwritten() {
    TableName rollup = warehouse.createTable("rollup", true);
    Random random = new Random(1);
    warehouse.writeRows(
        rollup,
        LongStream.range(0, 2_000)
            .mapToObj(id -> MaintainedWarehouse.createRow(id, 1L, generatePayload(random, 50)))
            .toList());
    long tableBytes = warehouse.getTable(rollup).findSummary().orElseThrow().byteCount();

    for (long id = 1_999; id < 2_009; id++) {
      for (int index = 0; index < 2; index++) {
        warehouse.deleteRows(rollup, "id >= " + id);
        warehouse.writeRows(rollup, List.of(MaintainedWarehouse.createRow(id, 1L, "new")));
      }
      warehouse.compact(warehouse.getLatest(), -1);
      assertThat(warehouse.getTable(rollup).getBacklog()).isZero();
    }

    assertThat(warehouse.metrics.compactionBytesWritten.sum()).isLessThan(2 * tableBytes);
    assertThat(warehouse.getTable(rollup).countFiles()).isEqualTo(2);
    assertThat(warehouse.readRows(rollup)).hasSize(2_009);
  }

  @Test
  void writesOnePackForLateRoundOfTablesThatAreStillWritten() {
    List<TableName> tables = createTables(4);
    long agedVersion = appendRowToEach(tables);
    appendRowToEach(tables);
    int objectCount = warehouse.listKeys("data/").size();

    warehouse.compact(warehouse.getLatest(), agedVersion);

    assertThat(warehouse.metrics.compactedEntryCount.sum()).isEqualTo(8);
    assertThat(warehouse.listKeys("data/")).hasSize(objectCount + 1);
  }

  @Test
  void rewritesFurtherTableWhileAllThreadsWaitForUploads() {
    int tableCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2) + 1;
    long agedVersion = appendRowToEach(createTables(tableCount));
    CountDownLatch allUploading = new CountDownLatch(tableCount);
    warehouse.store.runBeforeEachUpload(
        () -> {
          allUploading.countDown();
          checkState(
              Uninterruptibles.awaitUninterruptibly(allUploading, Duration.ofMinutes(1)),
              "the uploads did not overlap");
        });

    warehouse.compact(warehouse.getLatest(), agedVersion);

    assertThat(warehouse.metrics.compactedEntryCount.sum()).isEqualTo(tableCount);
    assertThat(allUploading.getCount()).isZero();
  }

  private List<TableName> createTables(int tableCount) {
    return IntStream.range(0, tableCount)
        .mapToObj(index -> warehouse.createTable("events_" + index, false))
        .toList();
  }

  private long appendRowToEach(List<TableName> tables) {
    return warehouse.commit(
        stager ->
            tables.stream()
                .map(table -> warehouse.stageRows(stager, table, List.of(createRow(1, 1L, "a"))))
                .toList());
  }

  static String generatePayload(Random random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
