package dev.lockstep.query.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;

/** The node's cache of data files, shared by all statements. Thread-safe. */
public final class FileCache {
  /** A request must end at a block boundary. */
  static final int MAX_REQUEST_BYTES = ParquetTail.MAX_BLOCK_BYTES;

  private static final int MAX_CONCURRENT_REQUESTS = 64;
  private static final long MAX_OFFERED_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 12);
  private static final long MAX_FOOTER_BYTES = 64 << 20;

  /** A decoded footer takes about this many times the size of its encoding. */
  private static final int FOOTER_EXPANSION = 6;

  private static final int LOCK_STRIPE_COUNT = 1 << 16;

  private final ObjectStore store;
  private final long capacityBytes;
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS, true);

  final DiskCache<Split.Key> disk;

  /** Held while a split is fetched, so that concurrent readers share one request. */
  final Striped<Lock> fetchLocks = Striped.lazyWeakLock(LOCK_STRIPE_COUNT);

  // Most offered files are never read, so they reach the disk only on first use. Admission by
  // frequency would refuse new files in favor of old ones; Guava's cache evicts the oldest.
  final com.google.common.cache.Cache<FileLocation, byte[]> offeredFiles =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_OFFERED_BYTES)
          .weigher((FileLocation _, byte[] content) -> content.length)
          .build();

  final Cache<FileLocation, LargeFile> footers =
      Caffeine.newBuilder()
          .maximumWeight(MAX_FOOTER_BYTES / FOOTER_EXPANSION)
          .weigher((FileLocation location, LargeFile _) -> requireNonNull(location.tail()).length())
          .build();

  final FetchCounters totals = new FetchCounters(null);

  /** {@code directory} must exist and be empty. */
  public FileCache(ObjectStore store, Path directory, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
    this.disk = new DiskCache<>(directory, capacityBytes);
  }

  public void offer(FileLocation location, byte[] content) {
    if (location.tail() == null
        && content.length == location.length()
        && Checksums.compute(content) == location.checksum()) {
      offeredFiles.put(location, content);
    }
  }

  /** Returns whether {@code file} is small and in this cache. */
  public boolean containsWholeFile(DataFile file) {
    return file.location().tail() == null
        && (offeredFiles.getIfPresent(file.location()) != null
            || !disk.getColumnIds(Split.Key.of(file, Split.WHOLE_FILE)).isEmpty());
  }

  /** Returns a loader whose files stay pinned until {@code execution} ends. */
  public FileLoader createLoader(
      Execution execution, Function<FileLocation, Optional<byte[]>> localFiles) {
    return new FileLoader(this, execution, localFiles, new FetchCounters(totals));
  }

  /** Returns whether one statement may pin {@code byteCount} bytes and leave room for others. */
  public boolean canPin(long byteCount) {
    return byteCount <= disk.getUnpinnedCapacity() / 2;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    return disk.getUsedBytes();
  }

  public FetchCounters getTotals() {
    return totals;
  }

  /** Reads {@code range} and passes it to {@code consumer}; the permit also bounds the buffers. */
  <T> T readRange(
      String objectKey, ByteRange range, Runnable checkActive, Function<byte[], T> consumer) {
    requestPermits.acquireUninterruptibly();
    try {
      checkActive.run();
      return consumer.apply(
          store.getRange(objectKey, range.start(), Math.toIntExact(range.getLength())));
    } finally {
      requestPermits.release();
    }
  }
}
