package dev.lockstep.query.engine;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.scan.file.RecentCopies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Local files that are deleted with their execution. Thread-safe. */
final class TemporaryFiles {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryFiles.class);

  private final Path directory;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Queue<CompletableFuture<?>> deletions = new ConcurrentLinkedQueue<>();
  private final RecentCopies recentCopies;
  private long freeBytes;

  /** {@code capacityBytes} bounds the sum of all reservations and of the recent copies. */
  TemporaryFiles(Path directory, long capacityBytes) {
    this.directory = directory;
    long recentBytes = capacityBytes / 8;
    this.recentCopies = new RecentCopies(directory, recentBytes);
    this.freeBytes = capacityBytes - recentBytes;
  }

  RecentCopies getRecentCopies() {
    return recentCopies;
  }

  Path createPath(Execution execution) {
    Path path = directory.resolve(lastNumber.incrementAndGet() + ".parquet");
    execution.register(() -> deletePath(path));
    return path;
  }

  /**
   * Returns a new directory, in which files may still be created while the execution is aborted.
   */
  Path createDirectory(Execution execution) {
    Path path = directory.resolve(Long.toString(lastNumber.incrementAndGet()));
    try {
      Files.createDirectory(path);
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the node's disk is full or faulty; retry the statement", e);
    }
    // Deleting many files would delay the result. After the rename, no other can be added.
    execution.register(
        () -> {
          CompletableFuture<?> deletion =
              CompletableFuture.runAsync(() -> renameAndDelete(path), Futures.VIRTUAL_THREADS);
          deletions.removeIf(CompletableFuture::isDone);
          deletions.add(deletion);
        });
    return path;
  }

  /** Deletes the recent copies, and waits for the directories of the executions that have ended. */
  void awaitDeletions() {
    recentCopies.clear();
    deletions.forEach(CompletableFuture::join);
  }

  private void renameAndDelete(Path path) {
    try {
      deletePath(Files.move(path, directory.resolve(path.getFileName() + ".deleted")));
    } catch (IOException e) {
      deletePath(path);
    }
  }

  private static void deletePath(Path path) {
    try {
      DuckDbQueryEngine.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Deleting temporary file {} failed", path, e);
    }
  }

  /** Reserves half of the free space until {@code execution} ends. */
  Reservation reserveSpace(Execution execution) {
    Reservation reservation = new Reservation();
    execution.register(() -> reservation.shrinkTo(0));
    return reservation;
  }

  /** Disk space that one scan may fill. */
  final class Reservation {
    private long bytes;

    private Reservation() {
      synchronized (TemporaryFiles.this) {
        bytes = freeBytes / 2;
        freeBytes -= bytes;
      }
    }

    long getBytes() {
      synchronized (TemporaryFiles.this) {
        return bytes;
      }
    }

    void shrinkTo(long maxBytes) {
      synchronized (TemporaryFiles.this) {
        long releasedBytes = Math.max(0, bytes - maxBytes);
        bytes -= releasedBytes;
        freeBytes += releasedBytes;
      }
    }
  }
}
