package dev.lockstep.transaction;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads the tails of a request's staged files ahead of its operations, each of which would
 * otherwise wait for the store. Not thread-safe. See journal/bugs/many-staged-files-time-out.md.
 */
final class TailPrefetcher implements AutoCloseable {
  private static final int MAX_FILE_COUNT = 128;
  private static final long MAX_BYTES = 32 << 20;

  private final ObjectStore store;
  private final MemoryBudget.Lease memory;
  private final Predicate<FileLocation> isUploaded;
  private final SequencedSet<FileLocation> queuedFiles;
  private final Map<FileLocation, CompletableFuture<StoredTail>> reads = new HashMap<>();
  private long reservedBytes;

  /** Of {@code files}, it prefetches only those that pass {@code isUploaded}. */
  TailPrefetcher(
      ObjectStore store,
      MemoryBudget budget,
      List<FileLocation> files,
      Predicate<FileLocation> isUploaded) {
    this.store = store;
    this.memory = budget.openBufferLease();
    this.isUploaded = isUploaded;
    this.queuedFiles = new LinkedHashSet<>(files);
  }

  /** Returns a blocking, thread-safe reader of the tail of {@code file}, and starts later reads. */
  Supplier<StoredTail> takeTail(FileLocation file) {
    queuedFiles.remove(file);
    CompletableFuture<StoredTail> read = reads.remove(file);
    if (read != null) {
      reservedBytes -= StoredTail.getLength(file);
      memory.releaseBytes(StoredTail.getLength(file));
    }
    startReads();
    return read == null ? () -> StoredTail.read(store, file) : () -> Futures.await(read);
  }

  private void startReads() {
    while (!queuedFiles.isEmpty() && reads.size() < MAX_FILE_COUNT) {
      FileLocation file = queuedFiles.getFirst();
      long length = StoredTail.getLength(file);
      if (length > 0
          && length <= Math.min(file.length(), ParquetTail.MAX_WHOLE_FILE_BYTES)
          && isUploaded.test(file)) {
        if (reservedBytes + length > MAX_BYTES || !memory.tryRetainBytes(length)) {
          return;
        }
        reservedBytes += length;
        reads.put(
            file,
            CompletableFuture.supplyAsync(
                () -> StoredTail.read(store, file), Futures.VIRTUAL_THREADS));
      }
      queuedFiles.removeFirst();
    }
  }

  @Override
  public void close() {
    queuedFiles.clear();
    reads.clear();
    memory.close();
  }
}
