package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.query.InternalSession;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The layout of history, with all sizes at 1/4,096 of their defaults. One day fills one sealed
 * file.
 */
class TierTest {
  private static final int MAX_OUTPUT_BYTES = 16 << 10;
  private static final int ROWS_PER_DAY = 400;
  private static final int TENANT_COUNT = 16_000;
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int TENANT = 1;
  private static final int TIME = 2;
  private static final int FIRST_TIER_LEVEL = HistoryLevels.getNextLevel(HistoryLevels.SEALED);

  private final Random random = new Random(1);
  private final LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(42);
  private MaintainedWarehouse warehouse;
  private TableName table;
  private double secondsPerDay = 86_400;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
    List<Column> columns =
        List.of(
            new Column(TENANT, "tenant", ColumnType.of(TypeKind.BIGINT), true),
            new Column(TIME, "event_time", ColumnType.of(TypeKind.TIMESTAMP), false),
            new Column(3, "payload", ColumnType.of(TypeKind.VARCHAR), false));
    table =
        warehouse.createTable(
            "events", TableSchema.create(columns, List.of(), List.of(TENANT, TIME)));
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @Test
  void leavesEachTenantFewFilesAndTheLastDayItsOwn() {
    int dayCount = 100;
    for (int day = 0; day < dayCount; day++) {
      appendDay(day, /* lateShare= */ 0);
      compactTable();
    }

    for (int tenant = 0; tenant < TENANT_COUNT; tenant += 997) {
      assertThat(listFiles(Filter.equalTo(TENANT, Value.ofLong(tenant))))
          .hasSizeLessThanOrEqualTo(14);
    }
    assertThat(listFiles(selectDays(dayCount - 1, dayCount))).hasSize(1);
    long storedBytes = warehouse.getTable(table).findSummary().orElseThrow().byteCount();
    // The seal and two tiers.
    assertThat(warehouse.metrics.compactionBytesWritten.sum())
        .isBetween(5 * storedBytes / 2, 13 * storedBytes / 4);
    List<FileEntry> partition = listEntries(selectDays(0, 1));
    assertThat(partition).hasSizeGreaterThan(10);
    assertThat(
            partition.stream()
                .sorted(Comparator.comparingLong(FileEntry::position))
                .map(TierTest::getMinTenant))
        .isSorted();
  }

  @Test
  void convertsExistingHistoryInStepsThatCommitByThemselves() {
    appendSealedDays(0, 30, /* lateShare= */ 0);
    List<List<Object>> expectedRows = warehouse.readRows(table);

    int stepCount = 0;
    for (; mergeGroup(); stepCount++) {
      assertThat(warehouse.metrics.tierMergeCount.sum()).isEqualTo(stepCount + 1);
    }

    assertThat(stepCount).isBetween(9, 14);
    assertThat(listFiles(Filter.equalTo(TENANT, Value.ofLong(5_000)))).hasSize(4);
    assertThat(warehouse.readRows(table)).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @Test
  void movesLateRowsIntoTheirPartition() {
    appendSealedDays(0, 34, /* lateShare= */ 0.04);
    List<List<Object>> expectedRows = warehouse.readRows(table);
    assertThat(listFiles(selectDays(2, 20))).anyMatch(file -> !HistoryLevels.isDense(file.level()));
    long lateRowCount = countOutlierRows();

    compactTable();

    assertThat(countOutlierRows()).isLessThan(lateRowCount / 2);
    assertThat(warehouse.readRows(table)).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @Test
  void mergesBackfillApartFromRecentRows() {
    appendSealedDays(10, 19, /* lateShare= */ 0);
    compactTable();

    appendSealedDays(0, 2, /* lateShare= */ 0);
    appendSealedDays(19, 21, /* lateShare= */ 0);
    compactTable();

    assertThat(listFiles(selectDays(0, 2)))
        .allMatch(file -> file.level() == FIRST_TIER_LEVEL)
        .doesNotContainAnyElementsOf(listFiles(selectDays(10, 21)));
  }

  @Test
  void mergesMoreFilesAtOnceInFastTable() {
    secondsPerDay = 0.001;
    appendSealedDays(0, HistoryLevels.MAX_FAN_IN, /* lateShare= */ 0);
    assertThat(mergeGroup()).isFalse();

    appendSealedDays(HistoryLevels.MAX_FAN_IN, HistoryLevels.MAX_FAN_IN + 1, /* lateShare= */ 0);
    compactTable();

    assertThat(warehouse.metrics.tierMergeCount.sum()).isOne();
    assertThat(listFiles(Filter.equalTo(TENANT, Value.ofLong(5_000)))).hasSize(2);
  }

  @Test
  void stopsMergingFilesOfOneTenant() {
    warehouse.setMergesTiers(false);
    for (int day = 0; day < 10; day++) {
      appendDay(day, /* lateShare= */ 0, () -> 7);
      compactTable();
    }

    assertThat(mergeGroup()).isFalse();
  }

  @Test
  void dropsExpiredPartitionWithoutReadingIt() {
    Table current = warehouse.getTable(table);
    TableSchema schema = current.getSchema();
    // Allows partitions of 5 days, and will have deleted day 3 within three days.
    Ttl ttl = new Ttl(TIME, 40, Ttl.Unit.DAY);
    warehouse.commit(
        _ ->
            List.of(
                new Change.AlterTable(
                    TableTarget.of(current),
                    schema.replaceProperties(schema.properties().withTtl(ttl)))));
    appendSealedDays(0, 30, /* lateShare= */ 0);
    compactTable();
    List<DataFile> partition = listFiles(selectDays(0, 1));
    assertThat(partition)
        .hasSizeGreaterThan(1)
        .doesNotContainAnyElementsOf(listFiles(selectDays(4, 30)));
    long writtenBytes = warehouse.metrics.compactionBytesWritten.sum();

    deleteDaysBefore(2);
    assertThat(listFiles(selectDays(0, 1))).isEqualTo(partition);
    assertThat(warehouse.readRows(table)).hasSize(28 * ROWS_PER_DAY);
    deleteDaysBefore(4);
    assertThat(listFiles(selectDays(0, 4))).isEmpty();
    assertThat(warehouse.metrics.compactionBytesWritten.sum()).isEqualTo(writtenBytes);
    assertThat(warehouse.metrics.deletionVectorCount.sum()).isZero();

    // The TTL reaches the next partition too late for its erasure.
    deleteDaysBefore(6);
    assertThat(listFiles(selectDays(0, 6))).isEmpty();
    assertThat(warehouse.readRows(table)).hasSize(24 * ROWS_PER_DAY);
  }

  private void deleteDaysBefore(int day) {
    warehouse.deleteRows(table, "event_time < TIMESTAMP '%s'".formatted(firstDay.plusDays(day)));
    warehouse.compactUntilIdle(Long.MAX_VALUE - 1, /* maxRoundCount= */ 30);
  }

  @Test
  void holdsInputsOfDelegatedMergeUntilItCommits() {
    appendSealedDays(0, 5, /* lateShare= */ 0);
    DatasetCompactor other =
        new DatasetCompactor(
            warehouse.context,
            warehouse.engine,
            warehouse.directory,
            MaintenanceDuties.ALL,
            warehouse.metrics,
            MAX_OUTPUT_BYTES);
    MergeHelper helper =
        task -> {
          Snapshot planned = warehouse.getLatest();
          warehouse.deleteRows(table, "tenant < 800");
          warehouse.compactUntilIdle(/* agedVersion= */ -1, /* maxRoundCount= */ 5);
          return other
              .getTierMerger()
              .mergeDelegatedGroup(planned, planned.getTable(table), task.entryId());
        };
    Snapshot snapshot = warehouse.getLatest();
    TierMerger merger = warehouse.compactor.getTierMerger();

    assertThat(merger.delegateGroup(snapshot, snapshot.getTable(table), _ -> false)).isFalse();
    assertThat(merger.delegateGroup(snapshot, snapshot.getTable(table), helper)).isTrue();

    compactTable();
    assertThat(listFiles(selectDays(0, 4))).allMatch(file -> file.level() == FIRST_TIER_LEVEL);
    assertThat(warehouse.readRows(table))
        .hasSizeGreaterThan(4 * ROWS_PER_DAY)
        .allMatch(row -> (Long) row.getFirst() >= 800);
  }

  /** Half of the rows have one tenant, which no range of keys divides. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 100_000_000})
  void keepsFilesBoundedWithLargeTenantAndAnyMemory(long memoryBytes) {
    warehouse.setMergesTiers(false);
    for (int day = 0; day < 24; day++) {
      appendDay(
          day, /* lateShare= */ 0, () -> random.nextBoolean() ? 7 : random.nextLong(TENANT_COUNT));
      compactTable();
    }
    List<List<Object>> expectedRows = warehouse.readRows(table);
    Snapshot snapshot = warehouse.getLatest();
    Table current = snapshot.getTable(table);
    List<FileEntry> inputs = listEntries(Filter.all());
    CompactionPlan plan =
        new CompactionPlan(current, inputs, CompactionPlan.Output.KEY_RANGES, FIRST_TIER_LEVEL);
    Supplier<InternalSession> sessions =
        () -> warehouse.engine.openSession(PlanRunner.createQueryContext(snapshot));

    try (InternalSession session = sessions.get()) {
      warehouse.commit(
          stager ->
              List.of(
                  new Change.Compact(
                      TableTarget.of(current),
                      snapshot.getVersion(),
                      inputs.stream().map(FileEntry::getKey).toList(),
                      new TableRewriter(
                              plan,
                              plan.merges().getFirst(),
                              current.getSchema().getSortColumns(),
                              new FileWeights(MAX_OUTPUT_BYTES),
                              new MergeMemory(memoryBytes),
                              session,
                              sessions,
                              stager)
                          .writeOutputs())));
    }

    assertThat(listFiles(Filter.all())).filteredOn(file -> file.rowCount() < 50).hasSizeLessThan(3);
    assertThat(listFiles(Filter.equalTo(TENANT, Value.ofLong(7)))).hasSizeGreaterThan(1);
    assertThat(listFiles(Filter.equalTo(TENANT, Value.ofLong(5_000)))).hasSize(1);
    assertThat(warehouse.readRows(table)).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  private void appendSealedDays(int fromDay, int toDay, double lateShare) {
    warehouse.setMergesTiers(false);
    for (int day = fromDay; day < toDay; day++) {
      appendDay(day, lateShare);
      compactTable();
    }
    warehouse.setMergesTiers(true);
  }

  private void appendDay(int day, double lateShare) {
    appendDay(day, lateShare, () -> random.nextLong(TENANT_COUNT));
  }

  private void appendDay(int day, double lateShare, LongSupplier tenants) {
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < ROWS_PER_DAY; index++) {
      double days =
          day
              + random.nextDouble()
              - (random.nextDouble() < lateShare ? random.nextDouble(3, 7) : 0);
      String time =
          firstDay
              .atStartOfDay()
              .plus((long) (days * secondsPerDay * 1e6), ChronoUnit.MICROS)
              .toString();
      rows.add(List.of(tenants.getAsLong(), time, CompactionTest.generatePayload(random, 24)));
    }
    warehouse.commit(stager -> List.of(warehouse.stageRows(stager.withoutPacking(), table, rows)));
  }

  private void compactTable() {
    warehouse.compactUntilIdle(/* agedVersion= */ -1, /* maxRoundCount= */ 1_000);
  }

  private boolean mergeGroup() {
    Snapshot snapshot = warehouse.getLatest();
    return warehouse
        .compactor
        .getTierMerger()
        .mergeGroup(snapshot, snapshot.getTable(table), () -> {});
  }

  private long countOutlierRows() {
    return listFiles(Filter.all()).stream()
        .filter(file -> file.level() > 0 && !HistoryLevels.isDense(file.level()))
        .mapToLong(DataFile::rowCount)
        .sum();
  }

  private static long getMinTenant(FileEntry entry) {
    return entry.content().getBounds().findColumn(TENANT).min().toLong();
  }

  private Filter selectDays(int fromDay, int toDay) {
    return new Filter.Range(TIME, toValue(fromDay), true, toValue(toDay), false);
  }

  private Value toValue(int day) {
    return Value.ofLong((firstDay.toEpochDay() + day) * MICROS_PER_DAY);
  }

  private List<FileEntry> listEntries(Filter filter) {
    return warehouse.getTable(table).listEntries(filter).stream()
        .filter(entry -> !entry.isDelete())
        .toList();
  }

  private List<DataFile> listFiles(Filter filter) {
    return listEntries(filter).stream().map(FileWeights::getFile).toList();
  }
}
