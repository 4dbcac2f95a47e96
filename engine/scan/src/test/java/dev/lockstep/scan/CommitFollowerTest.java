package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitFollowerTest extends ScanTestBase {
  @BeforeEach
  void createKeyedTable() {
    history.createTable(1, Collections.nCopies(4, BIGINT));
    history.writeEntries(history.stageRows(createRows(0, 60_000), 20_000));
  }

  private void assertWarmScan(int expectedRowCount) {
    long decodedCount = getCounters().get(Counter.DECODED_VALUES);
    long fetchedBytes = getCounters().get(Counter.FETCHED_BYTES);
    assertThat(scanRows(Filter.all(), 2)).hasSize(expectedRowCount);
    assertThat(getCounters().get(Counter.DECODED_VALUES)).isEqualTo(decodedCount);
    assertThat(getCounters().get(Counter.FETCHED_BYTES)).isEqualTo(fetchedBytes);
  }

  @Test
  void appliesUpsertsAndDeletesBeforeNextScan() {
    assertThat(scanRows(Filter.all(), 2)).hasSize(60_000);
    history.writeEntries(history.stageRows(createRows(59_990, 20), 20));
    history.writeEntries(
        history.createDelete(
            Filter.equalTo(4, Value.ofLong((Long) createRows(0, 1).getFirst()[3]))));
    followCommits();
    assertWarmScan(60_009);

    long decodedCount = scanner.getTotals().get(Counter.DECODED_VALUES);
    store.resetCounts();
    history.writeEntries(
        history.stageRows(createRows(59_000, 5), 5), history.stageRows(createRows(70_000, 5), 5));
    followCommits();
    assertWarmScan(60_014);
    assertThat(store.getRequestCount()).as("both files are in one pack").isOne();
    assertThat(scanner.getTotals().get(Counter.DECODED_VALUES) - decodedCount)
        .as("the key and the scanned column of ten rows")
        .isEqualTo(20);
  }

  @Test
  void keepsScansWarmWhileEntriesMoveToGroupsAndTheIndex() {
    assertThat(scanRows(Filter.all(), 1, 2)).hasSize(60_000);
    for (int id = 0; id < 60; id++) {
      history.writeEntries(
          history.createDelete(selectIds(id, id)), history.stageRows(createRows(1_000 + id, 2), 2));
      if (id % 5 != 0) {
        followCommits();
        assertWarmScan(59_999 - id);
      }
    }
    assertThat(history.getTable().getManifest().groups()).isNotEmpty();
    assertThat(history.getTable().getManifest().index()).isNotNull();

    Scan scan = scanner.openScan(this, createRequest(Filter.all(), 2));
    scanner.clearCaches();
    assertThat(readRows(scan)).as("after eviction").hasSize(59_940);
  }

  @Test
  void stopsPreparingManyRowsUntilTheNextScan() {
    AtomicLong nanos = new AtomicLong();
    scanner = openResidentScanner("idle", ResidentLimits.NONE, nanos::get);
    assertThat(scanRows(Filter.all(), 2)).hasSize(60_000);
    history.writeEntries(history.stageRows(createRows(60_000, 50_000), 50_000));
    followCommits();
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    long decodedCount = scanner.getTotals().get(Counter.DECODED_VALUES);

    history.writeEntries(history.stageRows(createRows(110_000, 10), 10));
    followCommits();
    assertThat(scanner.getTotals().get(Counter.DECODED_VALUES)).isEqualTo(decodedCount);

    assertThat(scanRows(Filter.all(), 2)).hasSize(110_010);
    history.writeEntries(history.stageRows(createRows(110_010, 10), 10));
    followCommits();
    assertWarmScan(110_020);
  }

  @Test
  void pausesAfterLongRoundAndThenAppliesAllCommits() {
    AtomicLong nanos = new AtomicLong();
    try (ScanService slowScanner =
        new ScanService(
            store,
            directory.resolve("slow"),
            LARGE_CACHE_BYTES,
            LARGE_CACHE_BYTES,
            ResidentLimits.NONE,
            () -> nanos.addAndGet(Duration.ofMillis(10).toNanos()))) {
      scanner = slowScanner;
      assertThat(scanRows(Filter.all(), 2)).hasSize(60_000);
      // The first round starts a task for the older files, which also advances the clock.
      for (long id : List.of(70_000L, 70_001L)) {
        commitPushedRow(id);
        followCommits();
      }

      Stopwatch stopwatch = Stopwatch.createStarted();
      commitPushedRow(60_001);
      scanner.followDataset(history.getSnapshot(), TableHistory.NAME.dataset());
      commitPushedRow(60_002);
      followCommits();

      assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(200));
      assertWarmScan(60_004);
    }
  }

  @Test
  void leavesSmallCommitsOfARarelyScannedTableToItsNextScan() {
    AtomicLong nanos = new AtomicLong();
    try (ScanService rareScanner =
        new ScanService(
            store,
            directory.resolve("rare"),
            LARGE_CACHE_BYTES,
            LARGE_CACHE_BYTES,
            ResidentLimits.NONE,
            nanos::get)) {
      scanner = rareScanner;
      assertThat(scanRows(Filter.all(), 2)).hasSize(60_000);
      nanos.set(Duration.ofSeconds(3).toNanos());
      for (long id = 70_000; id < 70_005; id++) {
        commitPushedRow(id);
        followCommits();
      }
      assertThat(scanner.getTotals().get(Counter.BATCH_READS)).isOne();

      assertThat(scanRows(Filter.all(), 2)).hasSize(60_005);
      commitPushedRow(70_005);
      followCommits();
      assertThat(scanner.getTotals().get(Counter.BATCH_READS)).isEqualTo(6);
    }
  }

  private void commitPushedRow(long id) {
    history.writeEntries(history.stageRows(createRows(id, 1), 1));
    history.smallFiles.forEach(scanner::offerFile);
  }

  @ParameterizedTest
  @CsvSource({"100000000, 0", "2000000, 2"})
  void decodesOlderFilesOnlyOfSmallTable(long memoryBytes, int expectedRequestCount) {
    scanner = openScanner(store, "sized", memoryBytes, LARGE_CACHE_BYTES);
    assertThat(scanRows(selectIds(1, 1), 2)).hasSize(1);
    history.writeEntries(history.stageRows(createRows(60_000, 1), 1));
    followCommits();
    store.resetCounts();
    assertThat(scanRows(Filter.all(), 2)).hasSize(60_001);
    assertThat(store.getRequestCount()).isEqualTo(expectedRequestCount);
  }

  /** A query holds only its own version, so cleanup may delete the inputs while it runs. */
  @Test
  void readsNoCompactionInputWhileOutputIsBeingDecoded() {
    EntryContent output = history.stageRows(createRows(0, 60_000), 30_000);
    CompletableFuture<Boolean> outputIsReadable = new CompletableFuture<>();
    ObjectStore blockingStore =
        new ForwardingObjectStore(store) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            if (key.equals(output.findFile().orElseThrow().location().objectKey())) {
              outputIsReadable.orTimeout(1, TimeUnit.MINUTES).join();
            }
            return super.getRange(key, offset, length);
          }
        };
    scanner = openScanner(blockingStore, "blocking", LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
    assertThat(scanRows(Filter.all(), 1, 2)).hasSize(60_000);
    List<FileEntry> inputs = history.getTable().listEntries(Filter.all());
    history.commit(history.createCompaction(inputs, List.of(output)));
    scanner.followTables(history.getSnapshot(), List.of(TableHistory.NAME));
    history.writeEntries(history.createDelete(selectIds(0, 9)));

    Scan scan = scanner.openScan(this, createRequest(Filter.all(), 2));
    history.objects.deleteObjects(
        List.of(inputs.getFirst().content().findFile().orElseThrow().location().objectKey()));
    scanner.clearCaches();
    outputIsReadable.complete(true);

    assertThat(readRows(scan)).hasSize(59_990);
    followCommits();
    assertWarmScan(59_990);
  }

  @Test
  void keepsScansWarmAcrossCompactionAndDelete() {
    assertThat(scanRows(Filter.all(), 1, 2)).hasSize(60_000);
    EntryContent output = history.stageRows(createRows(0, 60_000), 30_000);
    history.commit(
        history.createCompaction(history.getTable().listEntries(Filter.all()), List.of(output)));
    followCommits();
    assertWarmScan(60_000);
    history.writeEntries(history.createDelete(selectIds(0, 9)));
    assertWarmScan(59_990);

    followCommits();
    assertWarmScan(59_990);
    assertThat(scanner.getTotals().get(Counter.COLD_SCANS)).isOne();
  }

  @Test
  void preloadsOnlyScannedColumnsOfQueriedTable() {
    EntryContent rows = history.stageRows(createRows(60_000, 60_000), 20_000);
    scanner.preloadFiles(TableHistory.NAME, rows.findFile().stream().toList());
    followCommits();
    assertThat(store.getRequestCount()).isZero();

    assertThat(scanRows(Filter.all(), 2)).hasSize(60_000);
    scanner.preloadFiles(TableHistory.NAME, rows.findFile().stream().toList());
    history.writeEntries(rows);
    assertWarmScan(120_000);
    store.resetCounts();
    assertThat(scanRows(selectIds(60_000, 79_999), 4)).hasSize(20_000);
    assertThat(store.getRequestCount()).isOne();
  }

  @Test
  void leavesCommitsOfOtherKeysUndecodedWhileScansAreSelective() {
    assertThat(scanRows(Filter.all(), 2)).hasSize(60_000);
    for (int id = 0; id < 8; id++) {
      history.writeEntries(history.stageRows(createRows(100 + id, 1), 1));
      followCommits();
      assertThat(scanRows(selectIds(1, 2), 2)).hasSize(2);
    }
    long decodedCount = scanner.getTotals().get(Counter.DECODED_VALUES);

    history.writeEntries(history.stageRows(createRows(500, 10), 10));
    history.writeEntries(history.createDelete(selectIds(2, 3)));
    followCommits();

    assertThat(scanRows(selectIds(1, 2), 2)).hasSize(1);
    assertThat(scanner.getTotals().get(Counter.DECODED_VALUES)).isEqualTo(decodedCount);
    assertThat(scanRows(selectIds(499, 500), 2)).hasSize(2);
    for (int i = 0; i < 4; i++) {
      assertThat(scanRows(Filter.all(), 2)).hasSize(59_998);
    }

    history.writeEntries(history.stageRows(createRows(600, 10), 10));
    followCommits();
    assertWarmScan(59_998);
  }
}
