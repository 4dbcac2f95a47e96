package dev.lockstep.scan;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A table, a scanner and the context of its scans. */
abstract class ScanTestBase implements ScanContext {
  static final ColumnType BIGINT = ColumnType.of(TypeKind.BIGINT);
  static final long LARGE_CACHE_BYTES = 256 << 20;

  @TempDir Path directory;
  final TableHistory history = new TableHistory();
  final CountingObjectStore store = new CountingObjectStore(history.objects);
  ScanCounters counters = new ScanCounters();
  private final List<ScanService> scanners = new ArrayList<>();
  ScanService scanner;

  @BeforeEach
  void openDefaultScanner() {
    scanner = openScanner(store, "default", LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
  }

  @AfterEach
  void closeScanners() {
    scanners.forEach(ScanService::close);
  }

  ScanService openScanner(ObjectStore source, String cacheName, long memoryBytes, long diskBytes) {
    Path cache = directory.resolve(cacheName);
    scanners.add(
        new ScanService(source, cache, memoryBytes, diskBytes, ResidentLimits.NONE, () -> 0));
    return scanners.getLast();
  }

  ScanService openResidentScanner(String cacheName, ResidentLimits limits, MonotonicClock clock) {
    Path cache = directory.resolve(cacheName);
    scanners.add(
        new ScanService(store, cache, LARGE_CACHE_BYTES, LARGE_CACHE_BYTES, limits, clock));
    return scanners.getLast();
  }

  @Override
  public void checkActive() {}

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  @Override
  public Optional<ByteBuffer> findLocalFile(FileLocation location) {
    return Optional.empty();
  }

  /** Takes all SQL for a test of whether the first column is even. */
  @Override
  public BitSet matchLegacySql(RowPredicate predicate, Batch rows) {
    BitSet matches = new BitSet();
    IntStream.range(0, rows.rowCount())
        .filter(row -> rows.getVector(0).getLongs()[row] % 2 == 0)
        .forEach(matches::set);
    return matches;
  }

  @Override
  public ScanCounters getCounters() {
    return counters;
  }

  void followCommits() {
    followCommits(scanner);
  }

  void followCommits(ScanService follower) {
    follower.followDataset(history.getSnapshot(), TableHistory.NAME.dataset());
    awaitBackgroundWork(follower);
  }

  static void awaitBackgroundWork(ScanService service) {
    while (service.hasBackgroundWork()) {
      LockSupport.parkNanos(100_000);
    }
  }

  /** Returns rows of an id and three columns that do not compress. */
  static List<Object[]> createRows(long firstId, int rowCount) {
    Random random = new Random(firstId);
    return LongStream.range(firstId, firstId + rowCount)
        .mapToObj(id -> new Object[] {id, random.nextLong(), random.nextLong(), random.nextLong()})
        .toList();
  }

  static Filter selectIds(long first, long last) {
    return new Filter.Range(1, Value.ofLong(first), true, Value.ofLong(last), true);
  }

  ScanRequest createRequest(Filter filter, int... columnIds) {
    Table table = history.getTable();
    return ScanRequest.of(
        table, IntStream.of(columnIds).mapToObj(table.getSchema()::getColumn).toList(), filter);
  }

  List<List<Object>> scanRows(Filter filter, int... columnIds) {
    return readRows(scanner.openScan(this, createRequest(filter, columnIds)));
  }

  static List<List<Object>> readRows(BatchSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        rows.addAll(listRows(batch));
      }
    }
    return rows;
  }

  static List<List<Object>> listRows(Batch batch) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row -> batch.vectors().stream().map(vector -> vector.getValue(row)).toList())
        .toList();
  }
}
