package dev.lockstep.maintenance.compaction;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static dev.lockstep.maintenance.compaction.CompactionTest.generatePayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No input stops compaction or exhausts its memory. */
class CompactionProgressTest {
  private static final int MAX_OUTPUT_BYTES = 4 << 20;

  private MaintainedWarehouse warehouse;
  private TableName table;
  private WriteThrottle throttle;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
    table = warehouse.createTable("events", false);
    throttle = warehouse.createUpsertThrottle().andThen(new BacklogThrottle());
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false"})
  void computesBoundsOfLargeFileThatHasNone(boolean isKeyed, boolean isClustered) {
    TableSchema schema = warehouse.getTable(table).getSchema();
    table =
        warehouse.createTable(
            "unchecked",
            TableSchema.create(
                schema.columns(),
                isKeyed ? List.of(1) : List.of(),
                isClustered ? List.of(2) : List.of()));
    Random random = new Random(1);
    List<List<Object>> rows =
        LongStream.range(0, 9_000)
            .mapToObj(id -> createRow(id, random.nextLong(), generatePayload(random, 1_000)))
            .toList();
    warehouse.commit(
        stager -> {
          var write = (Change.WriteRows) warehouse.stageRows(stager, table, rows);
          DataFile file = Iterables.getOnlyElement(write.contents()).findFile().orElseThrow();
          return List.of(
              createWrite(
                  new EntryContent.Rows(
                      new DataFile(
                          file.location(),
                          file.rowCount(),
                          file.schemaId(),
                          file.columnIds(),
                          List.of(),
                          Bounds.UNKNOWN))));
        });

    warehouse.compactFully();

    assertThat(warehouse.getTable(table).listEntries(_ -> true, Integer.MAX_VALUE))
        .isNotEmpty()
        .allSatisfy(
            entry -> assertThat(entry.content().getBounds().columns()).containsOnlyKeys(1, 2, 3));
    assertThat(Set.copyOf(warehouse.readRows(table))).isEqualTo(Set.copyOf(rows));
  }

  // With 2,500 rows, a file has a dictionary, so its footer understates the decoded size too.
  @ParameterizedTest
  @CsvSource({"24,10,100000,true", "24,10,100000,false", "2,2500,5000,true", "2,2500,5000,false"})
  void boundsOutputsByDecodedBytes(
      int fileCount, int rowCount, int length, boolean isSizeRecorded) {
    String payload = "x".repeat(length);
    for (long index = 0; index < fileCount; index++) {
      List<List<Object>> rows =
          LongStream.range(index * rowCount, (index + 1) * rowCount)
              .mapToObj(id -> createRow(id, 1L, payload))
              .toList();
      warehouse.commit(
          stager -> {
            var write = (Change.WriteRows) warehouse.stageRows(stager, table, rows);
            DataFile file = write.contents().getFirst().findFile().orElseThrow();
            assertThat(file.decodedBytes()).isEqualTo(rowCount * (length + 24L));
            return List.of(
                createWrite(
                    new EntryContent.Rows(isSizeRecorded ? file : file.withDecodedBytes(0))));
          });
    }

    warehouse.compactUntilIdle(Long.MAX_VALUE - 1, /* maxRoundCount= */ 30);

    List<DataFile> files = listFiles(table);
    assertThat(files.stream().mapToLong(DataFile::rowCount).sum())
        .isEqualTo((long) fileCount * rowCount);
    assertThat(files).hasSizeBetween(5, 13);
    for (DataFile file : files) {
      assertThat(file.decodedBytes())
          .isEqualTo(file.rowCount() * (length + 24L))
          .isLessThan(MAX_OUTPUT_BYTES * 5L / 4);
    }
  }

  @Test
  void isolatesMissingFileFromOtherTablesAndOtherFiles() {
    TableName healthyTable = warehouse.createTable("healthy", false);
    appendFiles(table, 1);
    String missingKey = listFiles(table).getFirst().location().objectKey();
    byte[] content = warehouse.objects.getObject(missingKey);
    warehouse.objects.deleteObjects(List.of(missingKey));
    appendFiles(table, 8);
    appendFiles(healthyTable, 8);

    warehouse.compact(warehouse.getLatest(), -1);

    assertThat(listFiles(healthyTable)).hasSize(1);
    assertThat(warehouse.metrics.failureCount.sum()).isEqualTo(1);
    assertThat(warehouse.compactor.listFailingTableIds())
        .containsExactly(warehouse.getTable(table).getId());

    // The missing file and one file with all other rows remain.
    for (int round = 0; listFiles(table).size() > 2; round++) {
      assertThat(round).isLessThan(5_000);
      warehouse.scheduler.advance(Duration.ofSeconds(10));
      warehouse.compact(warehouse.getLatest(), -1);
    }
    assertThat(warehouse.compactor.listFailingTableIds()).hasSize(1);

    warehouse.objects.putIfAbsent(missingKey, content);
    warehouse.scheduler.advance(Duration.ofMinutes(10));
    warehouse.compactFully();
    assertThat(warehouse.compactor.listFailingTableIds()).isEmpty();
    assertThat(warehouse.readRows(table)).hasSize(9);
  }

  @Test
  void mergesThousandsOfStandaloneFilesOfAlternatingSizes() {
    Random random = new Random(1);
    warehouse.commit(
        stager ->
            IntStream.range(0, 4_200)
                .mapToObj(
                    id -> createRow(id, 1L, generatePayload(random, id % 2 == 0 ? 1_500 : 1_000)))
                .map(row -> warehouse.stageRows(stager.withoutPacking(), table, List.of(row)))
                .toList());
    appendFiles(table, 100);

    warehouse.compact(warehouse.getLatest(), -1);
    assertThat(warehouse.getTable(table).getBacklog()).isZero();
    warehouse.compactUntilIdle(-1, /* maxRoundCount= */ 16);

    assertThat(listFiles(table)).hasSizeLessThan(8);
    assertThat(warehouse.readRows(table)).hasSize(4_300);
  }

  @Test
  void throttlesRowsButNotDeletesUntilCompactionCatchesUp() {
    appendFiles(table, BacklogThrottle.MAX_BACKLOG + 1);
    EntryContent rows = new EntryContent.Rows(listFiles(table).getFirst());

    assertThatThrownBy(() -> checkWrite(rows))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    checkWrite(createDelete());
    checkWrite(new EntryContent.PredicateDelete(RowPredicate.ALL_ROWS), rows);

    warehouse.compact(warehouse.getLatest(), -1);
    checkWrite(rows);
  }

  @Test
  void throttlesDeletesButNotRowsOrTruncationWhileDeletesExceedTheLimit() {
    warehouse.commit(
        _ ->
            Collections.nCopies(
                BacklogThrottle.MAX_PENDING_DELETES + 1, createWrite(createDelete())));

    assertThatThrownBy(() -> checkWrite(createDelete()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    checkWrite(
        new EntryContent.Rows(
            new DataFile(
                new FileLocation("data/rows.parquet", 0, 1, 0, null),
                1,
                1,
                List.of(1),
                List.of(),
                Bounds.UNKNOWN)));
    checkWrite(new EntryContent.PredicateDelete(RowPredicate.ALL_ROWS));

    warehouse.compact(warehouse.getLatest(), -1);
    checkWrite(createDelete());
  }

  @Test
  void appliesLongListsAtOnceAndThrottlesThemBySize() {
    warehouse.writeRows(table, List.of(createRow(1, 1L, "deleted"), createRow(2, 2L, "kept")));
    warehouse.compactFully();
    List<Filter> operands =
        LongStream.range(0, 50_000)
            .mapToObj(index -> Filter.equalTo(2, Value.ofLong(1 + 1_000 * index)))
            .toList();
    EntryContent longList =
        new EntryContent.PredicateDelete(
            RowPredicate.of(Filter.or(operands), warehouse.getTable(table).getSchema()));
    checkWrite(longList);
    warehouse.commit(_ -> Collections.nCopies(17, createWrite(longList)));

    assertThatThrownBy(() -> checkWrite(longList))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    checkWrite(createDelete());

    warehouse.compactUntilIdle(-1, /* maxRoundCount= */ 5);
    checkWrite(longList);
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table))
        .containsExactly(createRow(2, 2L, "kept"));
  }

  @Test
  void commitsTheLongListsOfTwoTablesSeparately() {
    List<Filter> operands =
        LongStream.range(0, 50_000)
            .mapToObj(index -> Filter.equalTo(2, Value.ofLong(1 + 1_000 * index)))
            .toList();
    List<TableName> names = List.of(table, warehouse.createTable("other", false));
    for (TableName name : names) {
      table = name;
      warehouse.writeRows(table, List.of(createRow(1, 1L, "deleted"), createRow(2, 2L, "kept")));
      EntryContent longList =
          new EntryContent.PredicateDelete(
              RowPredicate.of(Filter.or(operands), warehouse.getTable(table).getSchema()));
      warehouse.commit(_ -> Collections.nCopies(9, createWrite(longList)));
    }
    long version = warehouse.getLatest().getVersion();

    var _ =
        warehouse.compactor.compactTables(
            warehouse.getLatest(),
            names.stream().map(warehouse::getTable).toList(),
            Long.MAX_VALUE - 1);

    assertThat(warehouse.getLatest().getVersion()).isEqualTo(version + 2);
    for (TableName name : names) {
      assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), name))
          .containsExactly(createRow(2, 2L, "kept"));
    }
  }

  @Test
  void throttlesLargeUpsertsOfTheSameKeys() {
    table = warehouse.createTable("vehicles", true);
    List<List<Object>> rows =
        List.of(createRow(1, 1L, CompactionTest.generatePayload(new Random(1), 5 << 20)));
    for (int index = 0; index < 16; index++) {
      warehouse.writeRows(table, rows);
    }

    assertThatThrownBy(() -> checkWrite(new EntryContent.Rows(listFiles(table).getFirst())))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  private EntryContent createDelete() {
    return new EntryContent.PredicateDelete(
        RowPredicate.of(Filter.equalTo(2, Value.ofLong(1)), warehouse.getTable(table).getSchema()));
  }

  private Change createWrite(EntryContent... contents) {
    return new Change.WriteRows(TableTarget.of(warehouse.getTable(table)), List.of(contents), null);
  }

  private void checkWrite(EntryContent... contents) {
    throttle.checkWrite(warehouse.getLatest(), ChangeSet.of(createWrite(contents)));
  }

  private void appendFiles(TableName name, int fileCount) {
    warehouse.commit(
        stager ->
            IntStream.range(0, fileCount)
                .mapToObj(id -> warehouse.stageRows(stager, name, List.of(createRow(id, 1L, "a"))))
                .toList());
  }

  private List<DataFile> listFiles(TableName name) {
    return warehouse.getTable(name).listEntries(Filter.all()).stream()
        .map(FileWeights::getFile)
        .toList();
  }
}
