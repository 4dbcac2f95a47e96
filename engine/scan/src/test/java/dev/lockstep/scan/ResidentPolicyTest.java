package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.resident.CommitRange;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.resident.ResidentPeriods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node with the default policy keeps resident, and for how long. */
class ResidentPolicyTest extends ResidentTestBase {
  /** A table of more than 1,024 rows is not small at this capacity. */
  private static final long CAPACITY_BYTES = 2 << 20;

  private static final int TENANT_COUNT = 4;

  private long now = START_TIME;
  private long nextId;

  @BeforeEach
  void createEvents() {
    createTable(Shape.UNKEYED, new ResidentLimits(CAPACITY_BYTES, /* isEager= */ false));
    commitRows(2_000, now - 1_000 * MINUTE);
  }

  private void commitRows(int rowCount, long time) {
    List<Object[]> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      rows.add(createRow(index % TENANT_COUNT, nextId++, time));
    }
    history.writeEntries(history.stageRows(rows, rowCount));
  }

  private ScanRequest createPanel(int minuteCount, int... columnIds) {
    return createRequest(
        Filter.and(List.of(selectKey(TENANT, 1), selectTimesFrom(now - minuteCount * MINUTE))),
        columnIds);
  }

  /** Runs a commit, a scan and a tick for each of {@code minuteCount} minutes of event time. */
  private void runDashboard(int minuteCount, int rowsPerCommit, int windowMinutes) {
    for (int minute = 0; minute < minuteCount; minute++) {
      now += MINUTE;
      commitRows(rowsPerCommit, now);
      followCommits(resident);
      checkScan(createPanel(windowMinutes, ID));
      awaitBackgroundWork(resident);
      runTick();
    }
  }

  @Test
  void leavesUnchangedTableToTheFiles() {
    for (int index = 0; index < 20; index++) {
      assertThat(checkScan(createPanel(2_000, ID))).isFalse();
      runTick();
    }

    assertThat(resident.getResidentBytes()).isZero();
  }

  @Test
  void keepsOnlyScannedColumnsAndTimes() {
    runDashboard(10, 40, 5);

    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(resident.getResidentBytes()).isBetween(1L, 20_000L);
    assertThat(checkScan(createPanel(5, LABEL))).isFalse();
  }

  @Test
  void unitesResidentRowsWithOlderFiles() {
    runDashboard(10, 40, 5);

    assertThat(checkScan(createPanel(2_000, ID))).isTrue();
    assertThat(readFiles(createPanel(2_000, ID))).hasSize(600);
  }

  @Test
  void addsTheColumnsOfFrequentLookupsOfOlderRows() {
    for (int round = 0; round < 30; round++) {
      runDashboard(2, 40, 5);
      checkScan(createPanel(2_000, ID, AMOUNT));
      awaitBackgroundWork(resident);
    }

    assertThat(checkScan(createPanel(2_000, ID, AMOUNT))).isTrue();
  }

  private void compactAllFiles() {
    List<FileEntry> inputs = history.getTable().listEntries(Filter.all());
    List<Object[]> rows = new ArrayList<>();
    for (List<Object> row : readFiles(createRequest(Filter.all(), TENANT, ID, TIME))) {
      rows.add(createRow((Long) row.get(0), (Long) row.get(1), (Long) row.get(2)));
    }
    history.commit(history.createCompaction(inputs, List.of(history.stageRows(rows, 500))));
  }

  @Test
  void readsAddedRowsFromFilesOnlyWhileTheirVersionHasThem() {
    runDashboard(10, 40, 5);
    Filter times = selectTimesFrom(now - 2 * MINUTE);
    ResidentPeriods earlier = findPeriods(createRequest(times, ID));
    assertThat(earlier.listPeriods()).isNotEmpty();
    commitRows(30, now);
    ScanRequest uncompacted = createRequest(times, ID);
    compactAllFiles();
    ScanRequest compacted = createRequest(times, ID);
    CommitRange commits = findPeriods(compacted).findCommits(earlier.getVersion());
    Scan opened = commits.tryOpenScan(this, compacted);

    resident.clearCaches();

    assertThat(readRows(opened)).hasSize(30);
    assertThat(readRows(commits.tryOpenScan(this, uncompacted))).hasSize(30);
    assertThat(commits.tryOpenScan(this, compacted)).isNull();
  }

  @Test
  void keepsVersionsLongerAfterLateScan() {
    runDashboard(10, 40, 50);
    ScanRequest late = createPanel(1, ID);
    runDashboard(6, 40, 50);
    assertThat(checkScan(late)).isFalse();

    ScanRequest equallyLate = createPanel(1, ID);
    runDashboard(6, 40, 50);

    assertThat(checkScan(equallyLate)).isTrue();
  }

  private ResidentPeriods findPeriods(ScanRequest request) {
    return resident.getFragmentScans().findPeriods(this, request, 1).orElseThrow();
  }

  @Test
  void ignoresCompaction() {
    runDashboard(10, 40, 5);
    compactAllFiles();
    long fetchedBytes = getTotal(Counter.FETCHED_BYTES);
    nanos.addAndGet(Duration.ofSeconds(20).toNanos());
    followCommits(resident);

    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(getTotal(Counter.FETCHED_BYTES)).isEqualTo(fetchedBytes);
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isOne();
  }

  @Test
  void appliesPushedLargeFileWithoutTheStore() {
    resident = openResidentScanner("large", new ResidentLimits(1 << 30, false), nanos::get);
    runDashboard(10, 40, 5);
    history.minPaddedRowCount = 1;
    commitRows(40, now);
    FileLocation location =
        history.getTable().listEntries(Filter.all()).getLast().content().listFiles().getFirst();
    byte[] content = history.objects.getRange(location.objectKey(), 0, (int) location.length());
    resident.offerFile(
        new FileLocation(location.objectKey(), 0, content.length, location.checksum(), null),
        content);
    long fetchedBytes = getTotal(Counter.FETCHED_BYTES);

    assertThat(location.tail()).isNotNull();
    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(getTotal(Counter.FETCHED_BYTES)).isEqualTo(fetchedBytes);
  }

  @Test
  void raisesFloorBehindSlidingWindow() {
    runDashboard(90, 200, 5);
    long usedBytes = resident.getResidentBytes();
    for (int minute = 0; minute < 300; minute++) {
      now += MINUTE;
      for (int scan = 0; scan < 20; scan++) {
        resident.openScan(this, createPanel(5, ID)).close();
      }
      commitRows(40, now);
      followCommits(resident);
      runTick();
    }

    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(resident.getResidentBytes()).isLessThan(usedBytes / 2);
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isOne();
  }

  @Test
  void loadsAgainWithTheColumnsOfADelete() {
    runDashboard(10, 40, 5);
    for (int amount = 0; amount < 3; amount++) {
      history.writeEntries(history.createDelete(Filter.equalTo(AMOUNT, Value.ofLong(amount))));
      runDashboard(4, 40, 5);
    }

    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isEqualTo(2);
  }

  @Test
  void givesUpOldestRowsWhenMemoryIsShort() {
    resident = openResidentScanner("small", new ResidentLimits(100_000, false), nanos::get);
    runDashboard(40, 2_000, 100);

    assertThat(checkScan(createPanel(100, ID))).isTrue();
    assertThat(resident.getResidentBytes()).isBetween(40_000L, 100_000L);
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isOne();
  }

  @Test
  void waitsForNoCommitOfOtherTenants() {
    runDashboard(10, 40, 5);
    history.writeEntries(history.stageRows(List.<Object[]>of(createRow(2, nextId++, now)), 1));
    ScanRequest request = createPanel(5, ID);
    counters = new ScanCounters();
    Multiset<List<Object>> expected = readFiles(request);
    long expectedFileCount = counters.get(Counter.FILES);
    counters = new ScanCounters();

    assertThat(HashMultiset.create(readRows(resident.openScan(this, request)))).isEqualTo(expected);
    assertThat(counters.get(Counter.RESIDENT_SCANS)).isOne();
    assertThat(counters.get(Counter.FETCHED_BYTES)).isZero();
    assertThat(counters.get(Counter.FILES)).isPositive().isEqualTo(expectedFileCount);
    assertThat(counters.get(Counter.PRUNED_FILES)).isPositive().isEqualTo(12 - expectedFileCount);
  }

  @Test
  void readsFilesWhileItIsFarBehind() {
    runDashboard(10, 40, 5);
    for (int index = 0; index < 300; index++) {
      commitRows(2, now);
    }

    assertThat(checkScan(createPanel(5, ID))).isFalse();
    awaitBackgroundWork(resident);
    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isOne();
  }

  @Test
  void makesTheScansOfAColdShardWaitForItsLoad() {
    assignTenantsFrom(1);
    for (int index = 0; index < 40; index++) {
      commitRows(2, now);
    }
    List<Boolean> residentScans = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      commitRows(2, now);
      residentScans.add(checkScan(createPanel(5, ID)));
    }

    assertThat(residentScans).startsWith(false).endsWith(true);
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isOne();
  }

  @Test
  void waitsForTheFollowerOfAShardThatIsFarBehind() {
    assignTenantsFrom(1);
    runDashboard(10, 40, 5);
    for (int index = 0; index < 300; index++) {
      commitRows(2, now);
    }

    assertThat(checkScan(createPanel(5, ID))).isTrue();
    assertThat(getTotal(Counter.RESIDENT_LOADS)).isOne();
  }

  @Test
  void keepsRowsOfPausedScanWhenItsKeyMovesAway() {
    assignTenantsFrom(1);
    runDashboard(10, 4_000, 5);
    ScanRequest request = createPanel(5, ID);
    assertThat(checkScan(request)).isTrue();
    Scan paused = resident.openScan(this, request);
    List<List<Object>> rows = new ArrayList<>(listRows(paused.readBatch()));
    assertThat(rows).hasSizeLessThan(6_000);

    assignTenantsFrom(2);
    var _ = resident.applyShardAssignment(TableHistory.NAME.dataset());
    runTick();

    rows.addAll(readRows(paused));
    assertThat(HashMultiset.create(rows)).isEqualTo(readFiles(request)).hasSize(6_000);
    assertThat(checkScan(request)).isFalse();
  }

  private void assignTenantsFrom(int firstTenant) {
    KeyRange range = new KeyRange(DecodedColumn.encodeValue(createKey(firstTenant)), null);
    ShardAssignment assignment =
        new ShardAssignment(
            new ShardKey("tenant", ShardKey.Kind.INTEGER), new KeyRanges(List.of(range)), 0.75);
    resident.setShardFinder(_ -> assignment);
  }

  @Test
  void keepsRowsOfPausedScanAndFreesThemAtItsEnd() {
    runDashboard(10, 4_000, 5);
    ScanRequest request = createPanel(5, ID);
    Scan paused = resident.openScan(this, request);
    List<List<Object>> rows = new ArrayList<>(listRows(paused.readBatch()));
    nanos.addAndGet(Duration.ofMinutes(6).toNanos());
    runTick();

    assertThat(resident.getResidentBytes()).isPositive();
    rows.addAll(readRows(paused));
    assertThat(HashMultiset.create(rows)).isEqualTo(readFiles(request)).hasSize(6_000);
    assertThat(resident.getResidentBytes()).isZero();
  }
}
