package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.staging.Stager;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The layout that each way of loading ends in, with all sizes at 1/256 of their defaults. */
class ConvergenceTest {
  private static final int MAX_OUTPUT_BYTES = 256 << 10;
  private static final long ALL_AGED = Long.MAX_VALUE - 1;
  private static final LocalDateTime START_TIME = LocalDateTime.of(2027, 1, 1, 0, 0);
  private static final int ID = 1;
  private static final int CUSTOMER = 2;
  private static final int TIME = 3;
  private static final int PAYLOAD = 4;
  private static final List<Column> COLUMNS =
      List.of(
          new Column(ID, "id", ColumnType.of(TypeKind.BIGINT), false),
          new Column(CUSTOMER, "customer", ColumnType.of(TypeKind.BIGINT), false),
          new Column(TIME, "event_time", ColumnType.of(TypeKind.TIMESTAMP), false),
          new Column(PAYLOAD, "payload", ColumnType.of(TypeKind.VARCHAR), false));

  private final Random random = new Random(1);
  private final Map<Long, List<Object>> expectedRows = new HashMap<>();
  private MaintainedWarehouse warehouse;
  private TableName table;
  private long loadedBytes;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
    // These tests count the files and rewrites up to the seal, and TierTest those after it.
    warehouse.setMergesTiers(false);
  }

  @AfterEach
  void checkRowsAndStopWarehouse() {
    try (MaintainedWarehouse _ = warehouse) {
      warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(2));
      List<List<Object>> rows = warehouse.readRowsCold(new VersionSelector.Latest(), table);
      assertThat(rows.size()).isEqualTo(expectedRows.size());
      rows.forEach(row -> assertThat(row).isEqualTo(expectedRows.remove((Long) row.getFirst())));
    }
  }

  @ParameterizedTest
  @CsvSource({"1,20000", "8,2500", "20,1000"})
  void clustersBulkLoadWithinTimeRangesInOneRewrite(int loadCount, int rowCount) {
    createTable(List.of(), List.of(CUSTOMER, TIME));
    appendFiles(loadCount, rowCount);
    assertThat(countDueFiles()).isEqualTo(loadCount);

    compactTable(ALL_AGED);

    assertThat(countDueFiles()).isZero();
    assertThat(listFiles()).hasSizeBetween(8, 17);
    assertDisjoint(listFiles(), TIME);
    assertSorted(CUSTOMER);
    assertThat((double) getWrittenBytes() / loadedBytes).isLessThan(1.1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsStreamInFewFilesAndLeavesOldOnesAlone(boolean keyed) {
    createTable(keyed ? List.of(CUSTOMER, TIME) : List.of(), List.of(CUSTOMER, TIME));
    List<DataFile> oldFiles = List.of();
    for (int round = 0; round < 61; round++) {
      appendFiles(3, 70);
      compactTable(-1);
      assertThat(listFiles().stream().filter(file -> file.level() == 0)).hasSizeLessThan(7);
      if (round == 38) {
        oldFiles = listFiles().subList(0, 2);
      }
    }
    assertThat(listFiles()).containsAll(oldFiles).hasSizeLessThan(15);
    assertDisjoint(listFiles(), TIME);
    assertThat((double) getWrittenBytes() / loadedBytes).isLessThan(3);
  }

  @ParameterizedTest
  @CsvSource({"2000,2000,15", "2000,300,15", "20000,1500,3"})
  void boundsKeyedTableUnderRandomUpserts(int keyCount, int rowCount, int sizeMultiple) {
    createTable(List.of(ID), List.of());
    appendFiles(1, keyCount);
    compactTable(ALL_AGED);
    long initialBytes = getTableBytes();
    long maxBytes = 0;
    for (int index = 0; index < sizeMultiple * keyCount / rowCount; index++) {
      writeRows(random.longs(0, keyCount).distinct().limit(rowCount));
      compactTable(-1);
      maxBytes = Math.max(maxBytes, getTableBytes());
      listFiles().stream()
          .filter(file -> file.level() > 0)
          .collect(Collectors.groupingBy(DataFile::level))
          .values()
          .forEach(files -> assertDisjoint(files, ID));
    }
    assertThat(maxBytes).isLessThan(2 * initialBytes);
    assertThat(getWrittenBytes()).isLessThan(5 * loadedBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortsByColumnThatPartitionsCommitsOrElseByTime(boolean isPartitioned) {
    createTable(List.of(), List.of());
    for (long writer = 0; writer < 4; writer++) {
      List<List<Object>> rows = new ArrayList<>();
      for (long id = writer; id < 400; id += 4) {
        rows.add(List.of(id, id % (isPartitioned ? 8 : 7), START_TIME.plusSeconds(id), ""));
        expectedRows.put(id, rows.getLast());
      }
      warehouse.writeRows(table, rows);
    }

    compactTable(-1);

    assertThat(listFiles()).hasSize(1);
    assertSorted(isPartitioned ? CUSTOMER : ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void mergesRandomBulkLoadInTwoPasses(int keyColumnCount) {
    createTable(
        List.of(CUSTOMER, TIME, ID).subList(3 - keyColumnCount, 3).reversed(), List.of(CUSTOMER));
    for (int index = 0; index < 40; index++) {
      writeRows(
          LongStream.range(0, 1_000)
              .map(_ -> random.nextLong(1_000_000))
              .distinct()
              .filter(id -> keyColumnCount < 3 || !expectedRows.containsKey(id)));
    }

    warehouse.compactUntilIdle(/* agedVersion= */ -1, /* maxRoundCount= */ 30);

    assertThat(warehouse.metrics.sealStepCount.sum()).isPositive();
    assertThat(countDueFiles()).isZero();
    assertThat(listFiles()).noneMatch(file -> file.level() == SortedRuns.LEVEL);
    assertDisjoint(listFiles().stream().filter(file -> file.level() == 1).toList(), ID);
    assertThat((double) getWrittenBytes() / loadedBytes).isLessThan(2.3);
  }

  /** The sorted run would count as newer than the row that replaced one of its own. */
  @Test
  void keepsReplacedRowsOutOfARunThatOmitsLaterVersions() {
    createTable(List.of(ID), List.of());
    writeRows(LongStream.range(0, 1_000));
    writeRows(LongStream.range(0, 200));
    writeRows(LongStream.range(1_000, 2_000));
    writeRows(LongStream.of(5_000));
    Table loaded = warehouse.getTable(table);
    List<FileEntry> entries = loaded.listEntries(Filter.all());
    SortedRuns runs = new SortedRuns(loaded, new FileWeights(MAX_OUTPUT_BYTES));
    List<FileEntry> inputs = List.of(entries.get(0), entries.get(2));
    assertThat(runs.createPlan(inputs).table().getMaxSequence())
        .isLessThan(entries.get(3).sequence());

    long version = warehouse.getLatest().getVersion();
    warehouse.commit(
        _ ->
            List.of(
                new Change.Compact(
                    TableTarget.of(loaded),
                    version,
                    List.of(entries.get(1).getKey()),
                    List.of(entries.get(1).content()))));

    assertThat(
            new SortedRuns(warehouse.getTable(table), runs.weights())
                .createPlan(inputs)
                .table()
                .getMaxSequence())
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void dividesTableWithStringKeyIntoDisjointRanges() {
    createTable(List.of(PAYLOAD), List.of());
    appendFiles(1, 10_000);

    compactTable(ALL_AGED);

    assertThat(listFiles()).hasSizeBetween(3, 6);
    assertDisjoint(listFiles(), PAYLOAD);
  }

  @Test
  void appliesManyCustomerDeletesInOneRewriteOfHistory() {
    loadHistory();
    long historyBytes = getTableBytes();
    for (long customer = 20; customer < 40; customer += 2) {
      deleteCustomer(customer);
      compactTable(ALL_AGED);
    }
    assertThat(getWrittenBytes()).isZero();

    warehouse.scheduler.setWallClockShift(Duration.ofMinutes(5));
    compactTable(ALL_AGED);

    assertThat(getWrittenBytes()).isBetween(historyBytes / 2, historyBytes);
    assertThat(warehouse.getTable(table).getBacklog()).isZero();
    assertThat(countStoredRows()).isEqualTo(expectedRows.size());
  }

  @Test
  void erasesReplacedRowWithinThreeDaysAndThenStops() {
    createTable(List.of(ID), List.of());
    appendFiles(3, 2_000);
    compactTable(ALL_AGED);
    writeRows(LongStream.of(7));
    compactTable(ALL_AGED);
    warehouse.metrics.compactionBytesWritten.reset();
    assertThat(countStoredRows()).isEqualTo(6_001);

    compactAfterDays(3);
    assertThat(countStoredRows()).isEqualTo(6_000);
    assertThat(getWrittenBytes()).isLessThan(getTableBytes() / 2);

    long version = warehouse.getLatest().getVersion();
    compactAfterDays(14);
    assertThat(warehouse.getLatest().getVersion()).isEqualTo(version);
  }

  @Test
  void keepsFilesInWhichDeleteMatchesNoRow() {
    loadHistory();
    List<DataFile> files = listFiles();
    deleteCustomer(51);

    warehouse.scheduler.setWallClockShift(Duration.ofMinutes(5));
    compactTable(ALL_AGED);

    assertThat(listFiles()).containsExactlyInAnyOrderElementsOf(files);
    assertThat(getWrittenBytes()).isZero();
    assertThat(warehouse.getTable(table).getBacklog()).isZero();
  }

  @Test
  void dropsFullyDeletedFilesAtOnceWithoutReadingThem() {
    loadHistory();
    warehouse.objects.deleteObjects(List.of(listFiles().getFirst().location().objectKey()));
    warehouse.deleteRows(table, "id < 9000");
    expectedRows.keySet().removeIf(id -> id < 9_000);

    compactTable(-1);

    assertThat(listFiles()).hasSize(6);
    assertThat(getWrittenBytes()).isZero();
  }

  @Test
  void removesDroppedColumnFromStore() {
    loadHistory();
    List<String> oldKeys = listFiles().stream().map(file -> file.location().objectKey()).toList();
    alterTable(schema -> schema.evolve(COLUMNS.subList(0, 3), schema.clustering()));
    expectedRows.replaceAll((_, row) -> row.subList(0, 3));
    assertThat(countDueFiles()).isEqualTo(10);

    compactTable(-1);
    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(2));

    assertThat(listFiles())
        .noneMatch(
            file ->
                file.columnIds().contains(PAYLOAD) || file.bounds().columns().containsKey(PAYLOAD));
    assertThat(warehouse.listKeys("data/")).doesNotContainAnyElementsOf(oldKeys);
  }

  @Test
  void clustersImportsOnlyOnRequest() {
    createTable(List.of(), List.of(CUSTOMER, TIME));
    for (long start = 0; start < 6_000; start += 2_000) {
      writeRows(LongStream.range(start, start + 2_000), "s3://archive/" + start);
    }
    compactTable(ALL_AGED);
    assertThat(getWrittenBytes()).isZero();

    alterTable(schema -> schema.requestClustering(schema.clustering()));
    compactTable(-1);

    assertThat(warehouse.metrics.compactedEntryCount.sum()).isEqualTo(3);
    assertSorted(CUSTOMER);
  }

  @Test
  void runsMinorRoundAndSecondMajorStepDuringMajorStep() {
    createTable(List.of(), List.of(CUSTOMER, TIME));
    appendFiles(2, 2_000);
    Runnable compactConcurrently =
        () -> {
          appendFiles(8, 1);
          warehouse.compact(warehouse.getLatest(), -1);
          assertThat(warehouse.getTable(table).getBacklog()).isZero();
          assertThat(countDueFiles()).isEqualTo(1);
        };

    warehouse.compactor.compactLargeFiles(
        warehouse.getLatest(), warehouse.getTable(table), -1, compactConcurrently);

    assertThat(warehouse.metrics.compactionCount.sum()).isEqualTo(3);
    assertThat(listFiles()).hasSize(3);
  }

  private void createTable(List<Integer> primaryKey, List<Integer> clustering) {
    table = warehouse.createTable("events", TableSchema.create(COLUMNS, primaryKey, clustering));
  }

  private void alterTable(UnaryOperator<TableSchema> alteration) {
    Table current = warehouse.getTable(table);
    warehouse.commit(
        _ ->
            List.of(
                new Change.AlterTable(
                    TableTarget.of(current), alteration.apply(current.getSchema()))));
  }

  /** Leaves ten sealed files. */
  private void loadHistory() {
    createTable(List.of(), List.of(CUSTOMER, TIME));
    appendFiles(10, 2_000);
    compactTable(ALL_AGED);
    warehouse.metrics.compactionBytesWritten.reset();
  }

  private void appendFiles(int fileCount, int rowCount) {
    for (int index = 0; index < fileCount; index++) {
      long start = expectedRows.size();
      writeRows(LongStream.range(start, start + rowCount));
    }
  }

  private void writeRows(LongStream ids) {
    writeRows(ids, /* sourceUri= */ "");
  }

  /** Writes one file, which is packed only if it would be at the default sizes. */
  private void writeRows(LongStream ids, String sourceUri) {
    List<List<Object>> rows = ids.mapToObj(this::generateRow).toList();
    rows.forEach(row -> expectedRows.put((Long) row.getFirst(), row));
    warehouse.commit(
        stager -> {
          Stager target = rows.size() > 100 ? stager.withoutPacking() : stager;
          var write = (Change.WriteRows) warehouse.stageRows(target, table, rows);
          DataFile file = write.contents().getFirst().findFile().orElseThrow();
          loadedBytes += file.location().length();
          EntryContent content = new EntryContent.Rows(file.withSourceUri(sourceUri));
          return List.of(new Change.WriteRows(write.target(), List.of(content), null));
        });
  }

  /** Returns a row of about 100 stored bytes, with an even customer number. */
  private List<Object> generateRow(long id) {
    return List.of(
        id,
        2 * random.nextLong(100),
        START_TIME.plusSeconds(id),
        CompactionTest.generatePayload(random, 96));
  }

  private void deleteCustomer(long customer) {
    warehouse.deleteRows(table, "customer = " + customer);
    expectedRows.values().removeIf(row -> row.get(1).equals(customer));
  }

  private void compactTable(long agedVersion) {
    warehouse.compactUntilIdle(agedVersion, /* maxRoundCount= */ 15);
  }

  private void compactAfterDays(int dayCount) {
    warehouse.scheduler.advance(DatasetCompactor.ERASURE_CHECK_INTERVAL);
    warehouse.scheduler.setWallClockShift(Duration.ofDays(dayCount));
    compactTable(ALL_AGED);
  }

  private long countStoredRows() {
    return listFiles().stream().mapToLong(DataFile::rowCount).sum();
  }

  private long countDueFiles() {
    return warehouse.compactor.countDueLargeFiles(warehouse.getTable(table));
  }

  private long getWrittenBytes() {
    return warehouse.metrics.compactionBytesWritten.sum();
  }

  private long getTableBytes() {
    return warehouse.getTable(table).findSummary().orElseThrow().byteCount();
  }

  private List<DataFile> listFiles() {
    return warehouse.getTable(table).listEntries(Filter.all()).stream()
        .filter(entry -> !entry.isDelete())
        .map(FileWeights::getFile)
        .toList();
  }

  private static void assertDisjoint(List<DataFile> files, int columnId) {
    List<ColumnBounds> ranges =
        files.stream()
            .map(file -> file.bounds().columns().get(columnId))
            .sorted(Comparator.comparing(ColumnBounds::min))
            .toList();
    for (int index = 1; index < ranges.size(); index++) {
      assertThat(ranges.get(index).min()).isGreaterThan(ranges.get(index - 1).max());
    }
  }

  private void assertSorted(int columnId) {
    QueryContext context = QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL);
    for (FileEntry entry : warehouse.getTable(table).listEntries(Filter.all())) {
      try (InternalSession session = warehouse.engine.openSession(context)) {
        String sql = "SELECT c" + columnId + " FROM " + session.bindFiles(COLUMNS, List.of(entry));
        assertThat(session.query(sql).readAllRows().stream().map(row -> (Long) row.getFirst()))
            .isSorted();
      }
    }
  }
}
