package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScanCacheTest extends ScanTestBase {
  private static final int LARGE_ROW_COUNT = 60_000;

  private long reservedBytes;

  private void createFile(int rowCount) {
    history.createTable(0, Collections.nCopies(4, BIGINT));
    history.writeEntries(history.stageRows(createRows(0, rowCount), 5_000));
  }

  private List<Path> listCacheFiles(String cacheName) throws IOException {
    awaitBackgroundWork(scanner);
    return MoreFiles.listFiles(directory.resolve(cacheName));
  }

  @Test
  void sharesOneRequestAmongConcurrentScans() {
    createFile(1);
    assertThat(
            Futures.mapConcurrently(
                Collections.nCopies(20, Filter.all()),
                filter -> scanRows(filter, 1),
                Futures.VIRTUAL_THREADS))
        .containsOnly(List.of(List.of(0L)));
    assertThat(store.getRequestCount()).isOne();
  }

  @Test
  void repeatsLookupInManyLargeFilesWithoutRequest() throws IOException {
    history.createTable(0, Collections.nCopies(22, BIGINT));
    ParquetEncoder encoder = new ParquetEncoder(history.getColumns());
    for (long tenant = 0; tenant < 28; tenant++) {
      encoder.writeRowGroup(List.<Object[]>of(Collections.nCopies(22, tenant).toArray()));
    }
    Path file = Files.write(directory.resolve("import.parquet"), encoder.finish());
    List<EntryContent> contents = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      FileLocation location = ParquetTail.describeImport(file, "s3://archive/" + index);
      history.objects.overwriteObject(location.objectKey(), Files.readAllBytes(file));
      contents.add(
          new EntryContent.Rows(
              new DataFile(
                  location,
                  28,
                  1,
                  history.getTable().getSchema().getColumnIds(),
                  List.of(),
                  encoder.getBounds())));
    }
    history.commit(history.createWrite(contents));
    assertThat(scanRows(selectIds(7, 7), 2)).hasSize(1500);
    assertThat(store.getRequestCount())
        .as("each file, which is small, and one listing of restored contents")
        .isEqualTo(1501);
    assertThat(scanRows(selectIds(7, 7), 2)).hasSize(1500).containsOnly(List.of(7L));
    assertThat(store.getRequestCount()).isEqualTo(1501);
    assertThat(getCounters().get(Counter.DECODED_VALUES)).isEqualTo(1500);
  }

  @Test
  void evictsValuesThatStayUnused() {
    CacheBudget budget = new CacheBudget(100);
    CacheSlot<String> used = new CacheSlot<>(budget);
    CacheSlot<String> unused = new CacheSlot<>(budget);
    used.set("used", 10);
    unused.set("unused", 20);
    for (int sweep = 0; sweep < 3; sweep++) {
      budget.evictIdleValues(3);
      assertThat(used.get()).isNotNull();
    }
    assertThat(unused.peek()).isNull();
    assertThat(budget.getUsedBytes()).isEqualTo(10);
  }

  @Test
  void evictsWhileRequestsBorrowItsMemory() {
    CacheBudget budget = new CacheBudget(100);
    Runnable filler =
        () ->
            Collections.nCopies(20, "value")
                .forEach(value -> new CacheSlot<String>(budget).set(value, 10));
    filler.run();

    budget.setBorrowedBytes(40);
    assertThat(budget.getUsedBytes()).isEqualTo(60);
    filler.run();
    assertThat(budget.getUsedBytes()).isEqualTo(60);
    budget.setBorrowedBytes(0);
    filler.run();
    assertThat(budget.getUsedBytes()).isEqualTo(100);
  }

  /** A restart begins the period again, but keeps only files that are less than one period old. */
  @ParameterizedTest
  @ValueSource(ints = {10, LARGE_ROW_COUNT})
  void erasesUnreadDataWithinHalfOfTheStatedTime(int rowCount) throws IOException {
    createFile(rowCount);
    assertThat(scanRows(Filter.all(), 1, 2)).hasSize(rowCount);
    scanner.evictIdleState();
    assertThat(scanner.getMemoryCacheBytes()).isPositive();
    assertThat(listCacheFiles("default")).isNotEmpty();

    for (int sweep = 1;
        sweep < Duration.ofHours(12).dividedBy(ScanService.SWEEP_INTERVAL);
        sweep++) {
      scanner.evictIdleState();
    }

    assertThat(scanner.getMemoryCacheBytes()).isZero();
    assertThat(listCacheFiles("default")).isEmpty();
  }

  @Test
  void usesOfferedFileOnlyIfChecksumMatches() {
    createFile(1);
    history.smallFiles.forEach(scanner::offerFile);
    history.smallFiles.forEach(
        (location, content) -> scanner.offerFile(location, new byte[content.length]));
    assertThat(scanRows(Filter.all(), 1)).containsExactly(List.of(0L));
    assertThat(store.getRequestCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, LARGE_ROW_COUNT})
  void reusesDiskCacheAfterRestart(int rowCount) {
    createFile(rowCount);
    List<List<Object>> expected = scanRows(selectIds(0, 9), 1, 2);
    scanner.close();
    store.resetCounts();
    scanner = openScanner(store, "default", 0, LARGE_CACHE_BYTES);
    assertThat(scanRows(selectIds(0, 9), 1, 2)).isEqualTo(expected);
    assertThat(store.getRequestCount()).isZero();
  }

  @Test
  void deletesOldCacheFilesOnRestart() throws IOException {
    createFile(1);
    assertThat(scanRows(Filter.all(), 1)).hasSize(1);
    Files.setLastModifiedTime(
        listCacheFiles("default").getFirst(),
        FileTime.from(Instant.now().minus(Duration.ofHours(13))));
    scanner = openScanner(store, "default", 0, LARGE_CACHE_BYTES);
    assertThat(listCacheFiles("default")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"overwrite", "truncate", "delete"})
  void fetchesAgainAfterCacheFileIsDamaged(String damage) throws IOException {
    createFile(LARGE_ROW_COUNT);
    scanner = openScanner(store, "disk", 0, LARGE_CACHE_BYTES);
    List<List<Object>> expected = scanRows(selectIds(0, 4_000), 1, 2);
    for (Path file : listCacheFiles("disk")) {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      switch (damage) {
        case "overwrite" -> Files.write(file, content);
        case "truncate" -> Files.write(file, new byte[10]);
        default -> Files.delete(file);
      }
    }
    store.resetCounts();
    assertThat(scanRows(selectIds(0, 4_000), 1, 2)).isEqualTo(expected);
    assertThat(store.getRequestCount()).isEqualTo(3);
  }

  @Test
  void readsWithoutWritableDisk() throws IOException {
    createFile(LARGE_ROW_COUNT);
    Files.createFile(directory.resolve("file"));
    scanner = openScanner(store, "file", 0, LARGE_CACHE_BYTES);
    assertThat(scanRows(Filter.all(), 2)).hasSize(LARGE_ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, LARGE_ROW_COUNT})
  void cachesNothingFromCorruptResponse(int rowCount) {
    createFile(rowCount);
    AtomicBoolean isCorrupt = new AtomicBoolean(true);
    ObjectStore faultyStore =
        new ForwardingObjectStore(store) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            return (isCorrupt.get() && offset == 0)
                ? new byte[length]
                : super.getRange(key, offset, length);
          }
        };
    scanner = openScanner(faultyStore, "faulty", LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
    assertThatThrownBy(() -> scanRows(selectIds(1, 1), 1))
        .isInstanceOfSatisfying(
            LockstepException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
    isCorrupt.set(false);
    assertThat(scanRows(selectIds(1, 1), 1)).containsExactly(List.of(1L));
  }

  @ParameterizedTest
  @CsvSource({"1000000, 0", "0, 1000000"})
  void keepsWorkingSetBesideLargeAndStalledScans(long memoryBytes, long diskBytes) {
    createFile(400_000);
    scanner = openScanner(store, "small", memoryBytes, diskBytes);
    List<List<Object>> expected = scanRows(selectIds(0, 9_000), 1, 2);
    assertThat(scanRows(selectIds(0, 9_000), 1, 2)).isEqualTo(expected);
    List<Scan> stalledScans = new ArrayList<>();
    for (long first = 20_000; first < 380_000; first += 40_000) {
      stalledScans.add(scanner.openScan(this, createRequest(selectIds(first, 400_000), 3)));
      assertThat(stalledScans.getLast().readBatch()).isNotNull();
    }
    assertThat(scanRows(selectIds(10_000, 400_000), 2, 4)).hasSize(390_000);
    Scan fullScan = scanner.openScan(this, createRequest(selectIds(10_000, 400_000), 2, 3));
    fullScan.expectFullRead();
    assertThat(readRows(fullScan)).hasSize(390_000);
    long missCount = getCounters().get(Counter.CACHE_MISSES);
    assertThat(scanRows(selectIds(0, 9_000), 1, 2)).isEqualTo(expected);
    assertThat(getCounters().get(Counter.CACHE_MISSES)).isEqualTo(missCount);
    assertThat(scanner.getMemoryCacheBytes()).isLessThanOrEqualTo(memoryBytes);
    assertThat(scanner.getDiskCacheBytes()).isLessThanOrEqualTo(diskBytes);
    stalledScans.forEach(Scan::close);
  }

  /** The first window of 16 row groups exceeds that of a stalled scan. */
  @Test
  void returnsEachRowOnceAfterItsReadAheadIsLimited() {
    int rowCount = 1_200_000;
    history.createTable(0, Collections.nCopies(4, BIGINT));
    history.writeEntries(history.stageRows(createRows(0, rowCount), rowCount / 16));
    LongStream.Builder ids = LongStream.builder();

    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 1, 2, 3, 4))) {
      scan.expectFullRead();
      Batch batch = scan.readBatch();
      scan.limitReadAhead();
      for (; batch != null; batch = scan.readBatch()) {
        Arrays.stream(batch.getVector(0).getLongs(), 0, batch.rowCount()).forEach(ids);
      }
    }

    assertThat(
            Arrays.mismatch(
                ids.build().sorted().toArray(), LongStream.range(0, rowCount).toArray()))
        .isEqualTo(-1);
  }

  @Test
  void decodesFilterColumnOnceForAllOperands() {
    createFile(1_000);
    scanner = openScanner(store, "small", 0, LARGE_CACHE_BYTES);
    List<Filter> operands = new ArrayList<>();
    for (Object[] row : createRows(0, 100)) {
      operands.add(
          new Filter.And(
              List.of(
                  Filter.equalTo(1, Value.ofLong((Long) row[0])),
                  Filter.equalTo(2, Value.ofLong((Long) row[1])))));
    }

    assertThat(scanRows(new Filter.Or(operands))).hasSize(100);
    assertThat(getCounters().get(Counter.DECODED_VALUES)).isEqualTo(2 * 1_000);
  }

  /** An aborted and a committed ADD COLUMN give different types the same ids. */
  @Test
  void sharesNothingDecodedForUncommittedImport() throws IOException {
    history.createTable(0, List.of(BIGINT));
    ParquetEncoder encoder =
        new ParquetEncoder(List.of(new Column(2, "price", ColumnType.ofDecimal(9, 1), true)));
    encoder.writeRowGroup(List.<Object[]>of(new Object[] {new BigDecimal("1.5")}));
    Path file = Files.write(directory.resolve("import.parquet"), encoder.finish());
    FileLocation location = ParquetTail.describeImport(file, "s3://archive/prices");
    history.objects.overwriteObject(location.objectKey(), Files.readAllBytes(file));
    Table base = history.getTable();
    List<String> values = new ArrayList<>();

    for (int scale : new int[] {2, 4}) {
      Column price = new Column(2, "price", ColumnType.ofDecimal(18, scale), true);
      TableSchema schema =
          base.getSchema().evolve(List.of(base.getSchema().getColumn(1), price), List.of());
      DataFile imported =
          new DataFile(location, 1, schema.id(), List.of(2), List.of("c2"), new Bounds(Map.of()));
      Table table =
          ProvisionalSnapshots.apply(
                  history.getSnapshot(),
                  List.of(
                      new Change.AlterTable(TableTarget.of(base), schema),
                      history.createWrite(List.of(new EntryContent.Rows(imported)))))
              .getTable(TableHistory.NAME);
      ScanRequest request = ScanRequest.of(table, List.of(price), Filter.all());
      values.add(readRows(scanner.openScan(this, request)).toString());
    }

    assertThat(values).containsExactly("[[150]]", "[[15000]]");
  }

  @Test
  void chargesLongDeleteListToMemoryCache() {
    createFile(10);
    List<Filter> operands =
        LongStream.range(0, 20_000)
            .map(index -> index * 7 % 10_000 - 5_000)
            .mapToObj(id -> Filter.equalTo(1, Value.ofLong(2 * id)))
            .toList();
    history.writeEntries(history.createDelete(new Filter.Or(operands)));
    Table table = history.openColdTable(store);
    ScanRequest request = ScanRequest.of(table, List.of(), Filter.all());

    assertThat(readRows(scanner.openScan(this, request))).hasSize(5);
    assertThat(scanner.getMemoryCacheBytes()).isBetween(10_000 * 20L, 10_000 * 40L);
    scanner.clearCaches();
    assertThat(readRows(scanner.openScan(this, request))).hasSize(5);
  }

  @Test
  void chargesLongDeleteListsToTheirStatement() {
    Table table = deleteLongList();

    scanner.openScan(this, ScanRequest.of(table, List.of(), Filter.all())).close();

    assertThat(reservedBytes).isBetween(50_000 * 30L, 50_000 * 60L);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "64, true"})
  void followsTableOnlyIfItsLongDeleteListsFit(long cacheMebibytes, boolean isFollowed) {
    Table table = deleteLongList();
    scanner = openScanner(store, "sized", cacheMebibytes << 20, LARGE_CACHE_BYTES);

    assertThat(readRows(scanner.openScan(this, ScanRequest.of(table, List.of(), Filter.all()))))
        .hasSize(5);

    assertThat(scanner.isFollowed(table)).isEqualTo(isFollowed);
  }

  private Table deleteLongList() {
    createFile(10);
    List<Filter> operands =
        LongStream.range(0, 50_000)
            .mapToObj(id -> Filter.equalTo(1, Value.ofLong(2 * id)))
            .toList();
    history.writeEntries(history.createDelete(new Filter.Or(operands)));
    return history.openColdTable(store);
  }

  @Override
  public void reserveBytes(long byteCount) {
    reservedBytes += byteCount;
  }

  @Test
  void keepsIndexNodesOfLongDeleteListsInCache() {
    createFile(LARGE_ROW_COUNT);
    List<Filter> operands =
        LongStream.range(0, 30_000)
            .mapToObj(id -> Filter.equalTo(1, Value.ofLong(2 * id)))
            .toList();
    EntryContent delete = history.createDelete(new Filter.Or(operands));
    history.commit(history.createWrite(Collections.nCopies(17, delete)));
    scanner = openScanner(store, "sized", 48 << 20, LARGE_CACHE_BYTES);
    CountingObjectStore metadata = new CountingObjectStore(history.objects);
    Snapshot snapshot = history.getSnapshot();
    Table table =
        Snapshot.open(
                new NodeFetcher(metadata::getRange), snapshot.getVersion(), snapshot.getRootRef())
            .getTable(TableHistory.NAME);

    assertThat(readRows(scanner.openScan(this, ScanRequest.of(table, List.of(), Filter.all()))))
        .hasSize(LARGE_ROW_COUNT / 2);
    assertThat(metadata.getRequestCount()).as("each node once").isLessThan(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCompactionInputsOnlyOfFollowedTable(boolean isFollowed) {
    history.createTable(1, Collections.nCopies(4, BIGINT));
    for (int index = 0; index < 40; index++) {
      history.writeEntries(history.stageRows(createRows(index, 2), 2));
    }
    history.smallFiles.forEach(scanner::offerFile);
    if (isFollowed) {
      assertThat(scanRows(Filter.all(), 2)).hasSize(41);
    }
    long cachedBytes = scanner.getMemoryCacheBytes();

    ScanRequest request =
        createRequest(Filter.all(), 2).withEntries(history.getTable().listEntries(Filter.all()));
    assertThat(readRows(scanner.openScan(this, request))).hasSize(41);

    assertThat(scanner.getMemoryCacheBytes()).isEqualTo(cachedBytes);
  }

  @Test
  void decodesEachEncodingOfEntryOnce() {
    createFile(1);
    FileEntry stored = history.getTable().listEntries(Filter.all()).getFirst();
    FileEntry decoded = encodeAndDecode(stored);
    FileEntry moved = new FileEntry(stored.id(), stored.sequence(), 1, 1, stored.content());

    assertThat(encodeAndDecode(stored)).isEqualTo(stored).isSameAs(decoded);
    assertThat(encodeAndDecode(moved)).isEqualTo(moved).isNotEqualTo(decoded);
  }

  private static FileEntry encodeAndDecode(FileEntry entry) {
    return TableManifest.ENTRY_CODEC.decode(
        entry.toProto().toByteString(), Collections.emptyIterator());
  }
}
