package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Futures;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.storage.RequestType;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Asserts the requests and bytes of scans on a node that has nothing cached. */
class LazyScanTest extends ScanTestBase {
  private static final int ROW_GROUP_SIZE = 20_000;
  private static final int CHUNK_BYTES = ROW_GROUP_SIZE * Long.BYTES;

  private void createLargeFile(int keyCount) {
    history.createTable(keyCount, Collections.nCopies(4, BIGINT));
    history.writeEntries(history.stageRows(createRows(0, 10 * ROW_GROUP_SIZE), ROW_GROUP_SIZE));
  }

  /** Returns 1,500 files of 10 rows, each in its own object. Metadata requests are counted too. */
  private ScanRequest createLongHistory(Filter filter) {
    history.packsSmallFiles = false;
    return commitSmallFiles(filter);
  }

  private ScanRequest commitSmallFiles(Filter filter) {
    history.createTable(0, Collections.nCopies(4, BIGINT));
    for (int file = 0; file < 1500; file++) {
      history.writeEntries(history.stageRows(createRows(10L * file, 10), 10));
    }
    Table table = history.openColdTable(store);
    store.resetCounts();
    return ScanRequest.of(table, history.getColumns().subList(0, 1), filter);
  }

  @Test
  void fetchesOnlySelectedColumnsAndRowGroups() {
    createLargeFile(0);
    assertThat(scanRows(selectIds(40_000, 40_009), 1, 2)).hasSize(10);
    assertThat(store.getRequestCount()).isEqualTo(2);
    assertThat(store.getByteCount(RequestType.GET))
        .isLessThan(2L * CHUNK_BYTES + ParquetTail.BLOCK_BYTES);
    assertThat(scanRows(selectIds(40_000, 40_000), 3))
        .containsExactly(List.of(createRows(0, 40_001).getLast()[2]));
    assertThat(scanRows(selectIds(40_010, 59_999), 1, 2, 3)).hasSize(19_990);
    assertThat(store.getRequestCount()).isEqualTo(3);
  }

  @Test
  void readsFirstBatchWithoutListingTable() {
    try (Scan scan = scanner.openScan(this, createLongHistory(Filter.all()))) {
      assertThat(scan.readBatch()).isNotNull();
    }
    assertThat(store.getRequestCount()).isLessThan(60);
  }

  @Test
  void readsOneFileForGreatestValues() {
    try (Scan scan =
        scanner.openScan(this, createLongHistory(Filter.all()).withOrderHint(1, true))) {
      assertThat(listRows(scan.readBatch())).hasSize(10).contains(List.of(14_999L));
      scan.narrow(selectIds(14_995, Long.MAX_VALUE));
      assertThat(scan.readBatch()).isNull();
    }
    assertThat(getCounters().get(Counter.CACHE_MISSES)).isOne();
    assertThat(store.getRequestCount()).isLessThan(12);
  }

  @Test
  void countsRowsFromManifests() {
    try (Scan scan = scanner.openScan(this, createLongHistory(selectIds(7_005, Long.MAX_VALUE)))) {
      assertThat(scan.countRows()).isEqualTo(7_995);
    }
    assertThat(getCounters().get(Counter.CACHE_MISSES)).isOne();
    assertThat(getCounters().get(Counter.FILES)).isEqualTo(800);
    assertThat(getCounters().get(Counter.PRUNED_FILES)).isEqualTo(700);
    assertThat(store.getRequestCount()).isLessThan(40);
  }

  @Test
  void readsOnlyTheFirstEntriesOfALongBacklogOneByOne() {
    try (Scan scan = scanner.openScan(this, commitSmallFiles(selectIds(305, Long.MAX_VALUE)))) {
      assertThat(scan.countRows()).isEqualTo(14_695);
    }
    assertThat(getCounters().get(Counter.CACHE_MISSES)).isOne();
    assertThat(getCounters().get(Counter.PRUNED_FILES)).isEqualTo(30);
    assertThat(store.getRequestCount()).as("66 entries are in 6 groups").isLessThan(40 + 66 + 6);
  }

  @Test
  void countsRowsFromManifestsBesidePendingDelete() {
    var _ = createLongHistory(Filter.all());
    history.writeEntries(history.createDelete(selectIds(0, 104)));

    try (Scan scan =
        scanner.openScan(
            this, ScanRequest.of(history.openColdTable(store), List.of(), Filter.all()))) {
      assertThat(scan.countRows()).isEqualTo(14_895);
    }

    assertThat(getCounters().get(Counter.CACHE_MISSES)).isOne();
    assertThat(store.getRequestCount()).isLessThan(40);
  }

  @Test
  void skipsRowGroupsThatPredicateDeletes() {
    createLargeFile(0);
    history.writeEntries(history.createDelete(selectIds(0, 9L * ROW_GROUP_SIZE - 1)));
    assertThat(scanRows(Filter.all(), 2)).hasSize(ROW_GROUP_SIZE);
    assertThat(store.getRequestCount()).isEqualTo(2);
  }

  @Test
  void fetchesOnlyOverlappingKeysForLookup() {
    createLargeFile(1);
    for (int round = 1; round <= 3; round++) {
      history.writeEntries(
          history.stageRows(createRows(round * 5_000L, 10 * ROW_GROUP_SIZE), ROW_GROUP_SIZE));
    }
    assertThat(scanRows(selectIds(15_000, 15_000), 2))
        .containsExactly(List.of(createRows(15_000, 1).getFirst()[1]));
    assertThat(store.getRequestCount()).isEqualTo(8);
    assertThat(scanRows(Filter.all(), 1)).hasSize(215_000);
  }

  @Test
  void givesEachRowToOneFork() {
    createLargeFile(0);
    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 1))) {
      assertThat(scan.computeBounds(1).max()).isEqualTo(Value.ofLong(199_999));
      List<List<List<Object>>> parts =
          Futures.mapConcurrently(
              List.of(scan.fork(false), scan.fork(false), scan.fork(false)),
              ScanTestBase::readRows,
              Futures.VIRTUAL_THREADS);
      assertThat(
              parts.stream()
                  .flatMap(List::stream)
                  .mapToLong(row -> (Long) row.getFirst())
                  .sorted()
                  .toArray())
          .isEqualTo(LongStream.range(0, 200_000).toArray());
    }
  }

  @Test
  void extractsRowGroupsUpToByteLimit() throws IOException {
    createLargeFile(0);
    history.writeEntries(history.createDelete(selectIds(3, 4)));
    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 2))) {
      List<ParquetSplit> splits =
          scan.extractParquetSplits(
              () -> directory.resolve(UUID.randomUUID().toString()),
              7L * CHUNK_BYTES / 2,
              new RecentCopies(directory, 0));
      assertThat(splits).extracting(ParquetSplit::rowCount).containsExactly(3 * ROW_GROUP_SIZE);
      assertThat(splits.getFirst().deletedRows().stream()).containsExactly(3, 4);
      byte[] content = Files.readAllBytes(splits.getFirst().path());
      ParquetFooter footer = ParquetFooter.read(content);
      assertThat(new ParquetDecoder(content, footer, footer.getColumns()).readRow())
          .containsExactly(createRows(0, 1).getFirst()[1]);
      assertThat(readRows(scan.reopen(List.of()))).hasSize(7 * ROW_GROUP_SIZE);
      assertThat(readRows(scan)).hasSize(7 * ROW_GROUP_SIZE);
    }
  }

  @Test
  void dividesVeryLargeRowGroup() {
    history.createTable(0, List.of(BIGINT, ColumnType.of(TypeKind.VARCHAR)));
    List<Object[]> rows =
        LongStream.range(0, 1_100_000)
            .mapToObj(
                id -> new Object[] {id % 7 == 0 ? null : id, id % 5 == 0 ? null : "v" + id % 13})
            .toList();
    history.writeEntries(history.stageRows(rows, rows.size()));
    assertThat(scanRows(selectIds(549_000, 551_000), 1, 2))
        .isEqualTo(
            rows.subList(549_000, 551_001).stream()
                .filter(row -> row[0] != null)
                .map(Arrays::asList)
                .toList());
  }

  @Test
  void repeatsAPassThatEndedWithinADividedRowGroup() {
    history.createTable(0, List.of(BIGINT));
    int rowCount = 1_100_000;
    history.writeEntries(
        history.stageRows(
            LongStream.range(0, rowCount).mapToObj(id -> new Object[] {id}).toList(), rowCount));
    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 1))) {
      try (BatchSource interrupted = scan.reopen(history.getColumns())) {
        assertThat(interrupted.readBatch()).isNotNull();
      }

      assertThat(
              readRows(scan.repeatPass(history.getColumns())).stream()
                  .mapToLong(row -> (Long) row.getFirst())
                  .sorted()
                  .toArray())
          .isEqualTo(LongStream.range(0, rowCount).toArray());
    }
  }

  @Test
  void boundsBatchesOfLargeValues() {
    history.createTable(0, List.of(ColumnType.of(TypeKind.VARCHAR)));
    List<Object[]> rows =
        IntStream.range(0, 40).mapToObj(id -> new Object[] {id + "x".repeat(1 << 20)}).toList();
    history.writeEntries(history.stageRows(rows, rows.size()));
    scanner = openScanner(store, "small", 8 << 20, LARGE_CACHE_BYTES);
    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 1))) {
      assertThat(scan.readBatch().rowCount()).isEqualTo(16);
      assertThat(scanner.getMemoryCacheBytes()).isLessThan(8 << 20);
      assertThat(readRows(scan))
          .map(row -> ((String) row.getFirst()).substring(0, 2))
          .hasSize(24)
          .startsWith("16")
          .endsWith("39");
    }
  }

  @Test
  void evaluatesLegacySqlOnRowsThatPassItsFilter() {
    createLargeFile(0);
    history.writeEntries(
        new EntryContent.PredicateDelete(
            new RowPredicate(
                selectIds(100, 9_999),
                Map.of(1, BIGINT),
                new RowPredicate.LegacySql("c1 % 2 = 0"))));
    assertThat(scanRows(selectIds(9_997, 10_000), 1))
        .containsExactly(List.of(9_997L), List.of(9_999L), List.of(10_000L));
  }
}
