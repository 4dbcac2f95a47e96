package dev.lockstep.storeserver.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storeserver.proto.DiskUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB with group commit. One platform thread writes and syncs all waiting transactions
 * together, so no virtual thread blocks its carrier in fsync. A write is visible only once durable.
 */
final class Database implements AutoCloseable {
  private static final byte[] USAGE_KEY = {'u'};
  private static final int MAX_GROUP_SIZE = 256;
  private static final long CACHE_BYTES = 64 << 20;
  private static final long MEMTABLE_BYTES = 32 << 20;

  /** Larger values are stored outside the LSM tree, which then stays small and cheap to compact. */
  private static final long MIN_BLOB_BYTES = 1024;

  /** A put, or a delete if {@code value} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Passed straight to JNI, and never compared.
  record Mutation(byte[] key, byte @Nullable [] value) {}

  private record Transaction(
      List<Mutation> mutations, DiskUsage usageChange, CompletableFuture<Boolean> result) {}

  @FunctionalInterface
  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  static {
    loadNativeLibrary();
  }

  private final LRUCache cache = new LRUCache(CACHE_BYTES);
  private final BloomFilter filter = new BloomFilter();
  private final WriteOptions syncOptions = new WriteOptions().setSync(true);
  private final Options options;
  private final RocksDB rocksDb;

  /** Bounded by the number of callers, because each waits for its own transaction. */
  private final BlockingQueue<Transaction> queue = new LinkedBlockingQueue<>();

  /** Excludes close from all other calls: using a closed native handle crashes the JVM. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private final CompletableFuture<LockstepException> fatalError = new CompletableFuture<>();
  private final Thread writerThread;
  private boolean isClosed;
  private volatile DiskUsage usage;
  private volatile WritePosition position = new WritePosition(UUID.randomUUID().toString(), 0);

  Database(Path directory) throws IOException {
    options =
        new Options()
            .setCreateIfMissing(true)
            // The default mode silently drops everything after a corrupt log record.
            .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(4)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setEnableBlobFiles(true)
            .setMinBlobSize(MIN_BLOB_BYTES)
            .setEnableBlobGarbageCollection(true)
            .setKeepLogFileNum(2)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
    try {
      rocksDb = RocksDB.open(options, directory.toString());
      byte[] storedUsage = rocksDb.get(USAGE_KEY);
      usage = DiskUsage.parseFrom(storedUsage == null ? new byte[0] : storedUsage);
    } catch (RocksDBException e) {
      throw new IOException("cannot open the index in %s: %s".formatted(directory, e), e);
    }
    writerThread = Thread.ofPlatform().name("store-writer").daemon().start(this::runWriter);
  }

  /** Completes with a write error after which no write succeeds until the database is reopened. */
  CompletionStage<LockstepException> getFatalError() {
    return fatalError;
  }

  DiskUsage getUsage() {
    return usage;
  }

  /** Is empty until this instance has written, so that a full disk can be opened. */
  Optional<WritePosition> findWritePosition() {
    return Optional.of(position).filter(current -> current.writeCount() > 0);
  }

  /** Returns whether the directory has all writes up to {@code expected}. */
  boolean containsWrites(WritePosition expected) {
    if (position.includes(expected)) {
      return true;
    }
    byte[] writeCount = findValue(getWriteCountKey(expected));
    return writeCount != null && Longs.fromByteArray(writeCount) >= expected.writeCount();
  }

  byte @Nullable [] findValue(byte[] key) {
    return this.<byte @Nullable []>runWhileOpen(() -> rocksDb.get(key));
  }

  /** Visits keys and values in {@code [startKey, endKey)} until {@code visitor} returns false. */
  void scanRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    runWhileOpen(
        () -> {
          try (Slice bound = new Slice(endKey);
              var readOptions = new ReadOptions().setIterateUpperBound(bound);
              RocksIterator iterator = rocksDb.newIterator(readOptions)) {
            iterator.seek(startKey);
            while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
              iterator.next();
            }
            // An I/O error also invalidates the iterator, and must not look like the end.
            iterator.status();
            return true;
          }
        });
  }

  /** Applies {@code mutations} atomically and returns once they are durable. */
  void commitMutations(List<Mutation> mutations, DiskUsage usageChange) {
    runWhileOpen(
        () -> {
          var transaction = new Transaction(mutations, usageChange, new CompletableFuture<>());
          queue.add(transaction);
          try {
            // Not interruptible: the caller's key lock must be held until the outcome is known.
            return transaction.result().join();
          } catch (CompletionException e) {
            throw createDiskError(e);
          }
        });
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!isClosed) {
        isClosed = true;
        writerThread.interrupt();
        Uninterruptibles.joinUninterruptibly(writerThread);
        rocksDb.close();
        options.close();
        syncOptions.close();
        filter.close();
        cache.close();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private <T extends @Nullable Object> T runWhileOpen(Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (isClosed) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, "the store is shutting down");
      }
      return operation.run();
    } catch (RocksDBException e) {
      throw createDiskError(e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private void runWriter() {
    while (true) {
      List<Transaction> group = new ArrayList<>();
      try {
        group.add(queue.take());
        queue.drainTo(group, MAX_GROUP_SIZE - 1);
        writeGroup(group);
        group.forEach(transaction -> transaction.result().complete(true));
      } catch (RocksDBException | RuntimeException e) {
        group.forEach(transaction -> transaction.result().completeExceptionally(e));
        if (!isDiskFull(e)) {
          fatalError.complete(createDiskError(e));
        }
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  static boolean isCorruption(LockstepException error) {
    return error.getCause() instanceof RocksDBException rocksError
        && rocksError.getStatus() != null
        && rocksError.getStatus().getCode() == Status.Code.Corruption;
  }

  /** RocksDB stays read-only after a write error, and resumes by itself only after this one. */
  private static boolean isDiskFull(Exception error) {
    return error instanceof RocksDBException rocksError
        && rocksError.getStatus() != null
        && rocksError.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }

  private void writeGroup(List<Transaction> group) throws RocksDBException {
    DiskUsage.Builder total = usage.toBuilder();
    try (WriteBatch batch = new WriteBatch()) {
      for (Transaction transaction : group) {
        for (Mutation mutation : transaction.mutations()) {
          if (mutation.value() == null) {
            batch.delete(mutation.key());
          } else {
            batch.put(mutation.key(), mutation.value());
          }
        }
        total.setObjectCount(total.getObjectCount() + transaction.usageChange().getObjectCount());
        total.setStoredBytes(total.getStoredBytes() + transaction.usageChange().getStoredBytes());
      }
      DiskUsage nextUsage = total.build();
      batch.put(USAGE_KEY, nextUsage.toByteArray());
      WritePosition next = new WritePosition(position.processId(), position.writeCount() + 1);
      batch.put(getWriteCountKey(next), Longs.toByteArray(next.writeCount()));
      rocksDb.write(syncOptions, batch);
      usage = nextUsage;
      position = next;
    }
  }

  private static byte[] getWriteCountKey(WritePosition position) {
    return ("w" + position.processId()).getBytes(UTF_8);
  }

  /** RocksDB deletes its extracted library only at a normal exit, so each kill would leak it. */
  private static void loadNativeLibrary() {
    try {
      Path directory = Files.createTempDirectory("lockstep-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load the RocksDB library", e);
    }
  }

  private static LockstepException createDiskError(Exception cause) {
    return new LockstepException(ErrorCode.INTERNAL, "disk error: " + cause.getMessage(), cause);
  }
}
