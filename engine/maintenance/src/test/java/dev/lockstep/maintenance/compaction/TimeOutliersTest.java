package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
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
import dev.lockstep.query.InternalSession;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Late rows and wrong clocks, with all sizes at 1/256 of their defaults. */
class TimeOutliersTest {
  private static final int MAX_OUTPUT_BYTES = 256 << 10;
  private static final int ROWS_PER_SEAL = 1_500;
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 1);
  private static final int CUSTOMER = 2;
  private static final int TIME = 3;

  private final Random random = new Random(1);
  private MaintainedWarehouse warehouse;
  private TableName table;
  private long nextId;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @Test
  void prunesAndDropsHistoryWithLateRowsAndWrongClocks() {
    createTable(TypeKind.TIMESTAMP);
    warehouse.setMergesTiers(false);
    int dayCount = 40;
    for (int day = 0; day < dayCount; day++) {
      appendDirtyDay(day, /* lateFraction= */ 0.03);
      compactTable();
    }

    assertThat(listFilesOfDays(dayCount - 0.01, dayCount)).hasSize(1);
    // Its own file, its neighbors' margins, a sealed file of late rows, and the unsealed ones.
    assertThat(listFilesOfDays(20, 21)).hasSizeLessThan(10);
    assertThat(listFiles(HistoryLevels.EARLIER)).hasSizeBetween(1, 7);
    assertThat(listFiles(HistoryLevels.LATER)).hasSizeBetween(1, 7);
    assertThat(listFiles(HistoryLevels.SEALED)).hasSize(dayCount);
    assertThat(listFiles(HistoryLevels.getNextLevel(HistoryLevels.EARLIER))).hasSize(1);

    long writtenBytes = warehouse.metrics.compactionBytesWritten.sum();
    warehouse.deleteRows(table, "event_time < TIMESTAMP '%s'".formatted(FIRST_DAY.plusDays(20)));
    compactTable();

    assertThat(listFiles(HistoryLevels.SEALED)).hasSize(dayCount - 20);
    assertThat(warehouse.metrics.compactionBytesWritten.sum() - writtenBytes)
        .isLessThan(MAX_OUTPUT_BYTES);
  }

  @Test
  void keepsOutliersOutOfLargeFilesThatAreNotSealedYet() {
    createTable(TypeKind.TIMESTAMP);
    appendRows(
        ROWS_PER_SEAL / 4, id -> id == 0 ? "2036-01-01" : "2027-01-01 00:%02d".formatted(id % 60));

    compactTable();

    assertThat(listFiles(/* level= */ 0)).hasSize(1);
    assertThat(listFilesOfDays(1, 2)).isEmpty();
  }

  @Test
  void keepsAllLiveRowsThroughDeletesAndMerges() {
    createTable(TypeKind.TIMESTAMP);
    for (int day = 0; day < 30; day++) {
      appendDirtyDay(day, /* lateFraction= */ 0.04);
      if (random.nextBoolean()) {
        warehouse.deleteRows(
            table,
            random.nextBoolean()
                ? "customer = " + random.nextInt(100)
                : "event_time < TIMESTAMP '%s'".formatted(FIRST_DAY.plusDays(day - 12)));
      }
      List<List<Object>> expectedRows = readRows();
      long agedVersion = day % 7 == 0 ? Long.MAX_VALUE - 1 : -1;
      warehouse.scheduler.setWallClockShift(Duration.ofHours(day));

      warehouse.compactUntilIdle(agedVersion, /* maxRoundCount= */ 60);

      assertThat(readRows()).isEqualTo(expectedRows);
    }
    List<List<Object>> expectedRows = readRows();
    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(2));
    assertThat(sortById(warehouse.readRowsCold(new VersionSelector.Latest(), table)))
        .isEqualTo(expectedRows);
    assertThat(listFiles(HistoryLevels.LATER)).isNotEmpty();
  }

  /** A budget of one byte makes DuckDB write the files. */
  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP, 1", "TIMESTAMPTZ, 1", "DATE, 1",
    "TIMESTAMP, 100000000", "TIMESTAMPTZ, 100000000", "DATE, 100000000"
  })
  void dividesSealIntoDenseEarlierAndLaterRows(TypeKind kind, long memoryBytes) {
    createTable(kind);
    List<String> specialTimes =
        Arrays.asList("infinity", "2036-01-01", "-infinity", "1970-01-01", "2026-01-01", null);
    appendRows(
        4 * ROWS_PER_SEAL,
        id ->
            id < specialTimes.size()
                ? specialTimes.get((int) id)
                : FIRST_DAY.plusDays(id % 30).toString());
    List<List<Object>> expectedRows = readRows();

    sealAllFiles(memoryBytes);

    assertThat(readRows()).isEqualTo(expectedRows);
    assertThat(listFiles(HistoryLevels.LATER)).extracting(DataFile::rowCount).containsExactly(2L);
    assertThat(listFiles(HistoryLevels.EARLIER)).extracting(DataFile::rowCount).containsExactly(3L);
    assertThat(listFiles(HistoryLevels.SEALED)).hasSizeBetween(2, 4);
  }

  @ParameterizedTest
  @CsvSource({"infinity, 1", "infinity, 100000000", ", 1", ", 100000000"})
  void sealsColumnWithoutDenseRangeWhole(String commonTime, long memoryBytes) {
    createTable(TypeKind.TIMESTAMP);
    appendRows(2 * ROWS_PER_SEAL, id -> id < 5 ? "2027-01-01" : commonTime);

    sealAllFiles(memoryBytes);

    assertThat(listFiles(HistoryLevels.SEALED).stream().mapToLong(DataFile::rowCount).sum())
        .isEqualTo(2 * ROWS_PER_SEAL);
  }

  @Test
  void sortsHistoryByColumnOfRowPolicyBeforeAnyQuery() {
    table = warehouse.createTable("events", createSchema(TypeKind.TIMESTAMP, List.of()));
    warehouse.commit(
        _ ->
            List.of(
                new Change.EditPolicy("fleet", null, "other", "shop = lockstep_claim('tenant')"),
                new Change.EditPolicy(
                    "fleet", null, "tenant", "id >= 0 AND customer = lockstep_claim('tenant')")));
    appendDirtyDay(0, /* lateFraction= */ 0);

    compactTable();

    Table current = warehouse.getTable(table);
    List<FileEntry> dense =
        current.listEntries(Filter.all()).stream()
            .filter(entry -> FileWeights.getFile(entry).level() == HistoryLevels.SEALED)
            .toList();
    try (InternalSession session = openSession()) {
      String sql = "SELECT c2 FROM " + session.bindFiles(current.getSchema().columns(), dense);
      assertThat(session.query(sql).readAllRows().stream().map(row -> (Long) row.getFirst()))
          .hasSizeGreaterThan(ROWS_PER_SEAL / 2)
          .isSorted();
    }
  }

  private static TableSchema createSchema(TypeKind timeKind, List<Integer> clustering) {
    List<Column> columns =
        List.of(
            new Column(1, "id", ColumnType.of(TypeKind.BIGINT), false),
            new Column(CUSTOMER, "customer", ColumnType.of(TypeKind.BIGINT), false),
            new Column(TIME, "event_time", ColumnType.of(timeKind), true),
            new Column(4, "payload", ColumnType.of(TypeKind.VARCHAR), false));
    return TableSchema.create(columns, List.of(), clustering);
  }

  private void createTable(TypeKind timeKind) {
    table = warehouse.createTable("events", createSchema(timeKind, List.of(CUSTOMER, TIME)));
  }

  /** Appends enough rows for one seal, of which two have clocks that are wrong by years. */
  private void appendDirtyDay(int day, double lateFraction) {
    appendRows(
        ROWS_PER_SEAL,
        id -> {
          double days = day + random.nextDouble();
          if (id % ROWS_PER_SEAL < 2) {
            days += (id % 2 == 0 ? 365 : -365) * random.nextDouble(1, 10);
          } else if (random.nextDouble() < lateFraction) {
            days -= random.nextDouble(7);
          }
          return FIRST_DAY.atStartOfDay().plusSeconds((long) (days * 86_400)).toString();
        });
  }

  private void appendRows(int rowCount, LongFunction<String> timeById) {
    List<List<Object>> rows = new ArrayList<>();
    for (long id : LongStream.range(nextId, nextId + rowCount).toArray()) {
      rows.add(
          Arrays.asList(
              id,
              random.nextLong(100),
              timeById.apply(id),
              CompactionTest.generatePayload(random, 96)));
    }
    nextId += rowCount;
    warehouse.commit(stager -> List.of(warehouse.stageRows(stager.withoutPacking(), table, rows)));
  }

  private void compactTable() {
    warehouse.compactUntilIdle(/* agedVersion= */ -1, /* maxRoundCount= */ 30);
  }

  private void sealAllFiles(long memoryBytes) {
    Table current = warehouse.getTable(table);
    List<FileEntry> inputs = current.listEntries(Filter.all());
    CompactionPlan plan =
        new CompactionPlan(current, inputs, CompactionPlan.Output.STANDALONE, HistoryLevels.SEALED);
    long version = warehouse.getLatest().getVersion();
    try (InternalSession session = openSession()) {
      warehouse.commit(
          stager -> {
            List<EntryContent> outputs =
                new TableRewriter(
                        plan,
                        plan.merges().getFirst(),
                        current.getSchema().getSortColumns(),
                        new FileWeights(MAX_OUTPUT_BYTES),
                        new MergeMemory(memoryBytes),
                        session,
                        this::openSession,
                        stager)
                    .writeOutputs();
            return List.of(
                new Change.Compact(
                    TableTarget.of(current),
                    version,
                    inputs.stream().map(FileEntry::getKey).toList(),
                    outputs));
          });
    }
  }

  private InternalSession openSession() {
    return warehouse.engine.openSession(PlanRunner.createQueryContext(warehouse.getLatest()));
  }

  private List<List<Object>> readRows() {
    return sortById(warehouse.readRows(table));
  }

  private static List<List<Object>> sortById(List<List<Object>> rows) {
    return rows.stream().sorted(Comparator.comparing(row -> (Long) row.getFirst())).toList();
  }

  private List<DataFile> listFiles(int level) {
    return listFiles(Filter.all()).stream().filter(file -> file.level() == level).toList();
  }

  private List<DataFile> listFilesOfDays(double fromDay, double toDay) {
    return listFiles(new Filter.Range(TIME, toValue(fromDay), true, toValue(toDay), false));
  }

  private static Value toValue(double day) {
    return Value.ofLong((long) ((FIRST_DAY.toEpochDay() + day) * MICROS_PER_DAY));
  }

  private List<DataFile> listFiles(Filter filter) {
    return warehouse.getTable(table).listEntries(filter).stream()
        .filter(entry -> !entry.isDelete())
        .map(FileWeights::getFile)
        .toList();
  }
}
