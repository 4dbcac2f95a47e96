package dev.lockstep.maintenance.compaction;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteStreams;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** When compaction stores a deletion vector, and when it rewrites the file after all. */
final class DeletionVectorTest {
  private static final int MAX_OUTPUT_BYTES = 1 << 20;
  private static final int FILE_COUNT = 3;
  private static final int ROWS_PER_FILE = 50_000;
  private static final int ROW_COUNT = FILE_COUNT * ROWS_PER_FILE;
  private static final int CUSTOMER_COUNT = 25_000;
  private static final int ROWS_PER_CUSTOMER = ROW_COUNT / CUSTOMER_COUNT;
  private static final long ALL_AGED = Long.MAX_VALUE - 1;

  /** The greatest payload, so bounds and footers hold it uncompressed. Customer 7 has it. */
  private static final String SECRET = "zz@example.com";

  private final MaintainedWarehouse warehouse;
  private TableName events = new TableName("fleet", "events");

  DeletionVectorTest(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiresManyDeletesWithoutARewrite(boolean keyed) {
    loadHistory(keyed);
    List<FileLocation> locations = listFiles().stream().map(DataFile::location).toList();
    long writtenBytes = warehouse.metrics.compactionBytesWritten.sum();

    deleteCustomers(2_200);
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);

    assertThat(listEntries()).noneMatch(FileEntry::isDelete);
    assertThat(listFiles())
        .allMatch(DataFile::hasDeletionVector)
        .map(DataFile::location)
        .hasSameElementsAs(locations);
    assertThat(warehouse.metrics.compactionBytesWritten.sum()).isEqualTo(writtenBytes);
    assertThat(warehouse.metrics.deletionVectorCount.sum()).isEqualTo(locations.size());
    assertThat(readRowsCold())
        .hasSize(ROW_COUNT - 2_200 * ROWS_PER_CUSTOMER)
        .allMatch(row -> (long) row.get(1) >= 2_200);
    assertThat(
            FeatureSet.of(Feature.DELETION_VECTORS)
                .minus(warehouse.context.heads().readLatest().requiredFeatures()))
        .isEqualTo(FeatureSet.NONE);
  }

  @Test
  void resolvesReplacedKeysSoThatScansCompareNone() {
    loadHistory(/* keyed= */ true);

    warehouse.writeRows(
        events,
        LongStream.range(0, 10_000).mapToObj(index -> createRow(index * 15, -1L, "")).toList());
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 5);

    assertThat(listFiles()).anyMatch(DataFile::hasDeletionVector);
    assertThat(readRowsCold())
        .hasSize(ROW_COUNT)
        .filteredOn(row -> row.get(1).equals(-1L))
        .hasSize(10_000);
    try (QueryEngine engine = warehouse.createColdEngine()) {
      QueryResult result =
          engine.execute(
              QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL),
              "SELECT count(*) FROM fleet.events",
              List.of());
      assertThat(result.readAllRows()).containsExactly(List.of((long) ROW_COUNT));
      assertThat(result.getStats().fetchedBytes()).isZero();
    }
  }

  @Test
  void countsRowsWithoutReadingAFile() {
    loadHistory(/* keyed= */ false);
    deleteCustomers(10);
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);

    try (QueryEngine engine = warehouse.createColdEngine()) {
      QueryResult result =
          engine.execute(
              QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL),
              "SELECT count(*) FROM fleet.events",
              List.of());
      assertThat(result.readAllRows())
          .containsExactly(List.of(ROW_COUNT - 10L * ROWS_PER_CUSTOMER));
      assertThat(result.getStats().fetchedBytes()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesTheRowsOfAVectorByTheFirstDeletesDeadline(boolean keyed) {
    loadHistory(keyed);
    warehouse.deleteRows(events, "customer = 7");
    warehouse.compactFully();
    // A later delete must not postpone the erasure.
    shiftWallClocks(Duration.ofSeconds(5));
    warehouse.createTable("clock", /* keyed= */ false);
    long firstEpochSecond =
        Objects.requireNonNull(listFiles().getFirst().deletionVector()).deleteEpochSecond();
    warehouse.deleteRows(events, "customer = 8");
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(listFiles().getFirst().deletionVector())
        .satisfies(vector -> assertThat(vector.deleteEpochSecond()).isEqualTo(firstEpochSecond));
    assertThat(listKeysWithSecret()).isNotEmpty();

    shiftWallClocks(Duration.ofDays(3));
    warehouse.compactUntilIdle(ALL_AGED, /* maxRoundCount= */ 10);
    warehouse.passTime(RETENTION.multipliedBy(19).dividedBy(12));

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(listFiles()).noneMatch(DataFile::hasDeletionVector);
    assertThat(warehouse.listKeys("data/")).hasSameSizeAs(listFiles());
    assertThat(readRowsCold()).hasSize(ROW_COUNT - 2 * ROWS_PER_CUSTOMER);
  }

  @Test
  void erasesTheRowsOfAVectorThatAWrongClockDated() {
    loadHistory(/* keyed= */ false);
    shiftWallClocks(Duration.ofDays(400));
    warehouse.createTable("clock", /* keyed= */ false);
    warehouse.deleteRows(events, "customer = 7");
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);
    assertThat(listFiles()).allMatch(DataFile::hasDeletionVector);

    shiftWallClocks(Duration.ZERO);
    warehouse.compactUntilIdle(ALL_AGED, /* maxRoundCount= */ 10);

    assertThat(listFiles()).noneMatch(DataFile::hasDeletionVector);
  }

  @Test
  void rewritesOnlyTheFileOfWhichAThirdIsDeleted() {
    loadHistory(/* keyed= */ false);
    warehouse.deleteRows(
        events, "customer = 7 OR id < %d".formatted(listFiles().getFirst().rowCount() / 2));
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);
    int fileCount = listFiles().size();

    warehouse.compactFully();

    assertThat(listFiles()).filteredOn(DataFile::hasDeletionVector).hasSize(fileCount - 1);
  }

  /** The paused step's output would lack a delete that no entry records any more. */
  @Test
  void refusesARewriteThatAVectorHasOvertaken(@TempDir Path directory) {
    loadHistory(/* keyed= */ false);
    warehouse.deleteRows(events, "customer = 7");
    Snapshot oldSnapshot = warehouse.getLatest();
    warehouse.deleteRows(events, "customer = 8");
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);
    List<FileEntry> entries = listEntries();

    shiftWallClocks(Duration.ofDays(3));
    DatasetCompactor otherNode =
        new DatasetCompactor(
            warehouse.context,
            warehouse.engine,
            directory,
            MaintenanceDuties.ALL,
            warehouse.metrics,
            MAX_OUTPUT_BYTES);
    assertThat(
            otherNode.compactLargeFiles(
                oldSnapshot, oldSnapshot.getTable(events), ALL_AGED, () -> {}))
        .isTrue();

    assertThat(listEntries()).isEqualTo(entries);
    assertThat(readRowsCold()).hasSize(ROW_COUNT - 2 * ROWS_PER_CUSTOMER);
  }

  @Test
  void storesPositionsInThePortableForm() throws IOException {
    loadHistory(/* keyed= */ false);
    warehouse.deleteRows(events, "id IN (3, 40000)");
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);
    FileLocation vector =
        listFiles().stream()
            .filter(DataFile::hasDeletionVector)
            .findFirst()
            .orElseThrow()
            .listLocations()
            .getLast();

    Roaring64NavigableMap positions = new Roaring64NavigableMap();
    positions.deserializePortable(
        ByteStreams.newDataInput(
            warehouse.objects.getRange(
                vector.objectKey(), vector.offset(), (int) vector.length())));

    assertThat(positions.toArray()).containsExactly(3, 40_000);
  }

  @Test
  void ignoresAVectorInAClientsDescription() {
    loadHistory(/* keyed= */ false);
    deleteCustomers(1);
    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 3);
    DataFile file = listFiles().getFirst();

    assertThat(DataFile.fromTrustedBytes(file.toBytes()).deletionVector()).isNotNull();
    assertThat(DataFile.fromBytes(file.toBytes()).deletionVector()).isNull();
  }

  private void loadHistory(boolean keyed) {
    events = warehouse.createTable("events", keyed);
    for (int index = 0; index < FILE_COUNT; index++) {
      warehouse.writeRows(
          events,
          LongStream.range((long) index * ROWS_PER_FILE, (index + 1L) * ROWS_PER_FILE)
              .mapToObj(
                  id ->
                      createRow(
                          id,
                          id % CUSTOMER_COUNT,
                          id == 7 ? SECRET : Long.toHexString(id * 0x9E3779B97F4A7C15L)))
              .toList());
      warehouse.compactFully();
    }
  }

  private void deleteCustomers(int customerCount) {
    Table table = warehouse.getTable(events);
    List<EntryContent> deletes =
        LongStream.range(0, customerCount)
            .<EntryContent>mapToObj(
                id ->
                    new EntryContent.PredicateDelete(
                        RowPredicate.of(Filter.equalTo(2, Value.ofLong(id)), table.getSchema())))
            .toList();
    warehouse.commit(_ -> List.of(new Change.WriteRows(TableTarget.of(table), deletes, null)));
  }

  private void shiftWallClocks(Duration shift) {
    warehouse.scheduler.setWallClockShift(shift);
    warehouse.sequencerScheduler.setWallClockShift(shift);
  }

  private List<FileEntry> listEntries() {
    return warehouse.getTable(events).listEntries(Filter.all());
  }

  private List<DataFile> listFiles() {
    return listEntries().stream().flatMap(entry -> entry.content().findRows().stream()).toList();
  }

  private List<List<Object>> readRowsCold() {
    return warehouse.readRowsCold(new VersionSelector.Latest(), events);
  }

  private List<String> listKeysWithSecret() {
    return warehouse.listKeys("").stream()
        .filter(key -> new String(warehouse.objects.getObject(key), ISO_8859_1).contains(SECRET))
        .toList();
  }
}
