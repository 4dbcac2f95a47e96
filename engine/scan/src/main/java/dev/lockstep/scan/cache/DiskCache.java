package dev.lockstep.scan.cache;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.Futures;
import dev.lockstep.format.Checksums;
import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Immutable byte arrays in local files, which survive a restart. Each file ends with a checksum of
 * its name and content, so a torn or damaged file is a miss. A failing disk fails no read.
 * Thread-safe.
 *
 * <p>One platform thread creates and deletes the files. On a busy disk those calls block for
 * hundreds of milliseconds, and a virtual thread would hold its carrier meanwhile. See
 * journal/cpu-headroom.md.
 */
public final class DiskCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
  private static final int FILE_SYSTEM_BLOCK_BYTES = 4096;

  /** Bounds the heap that the index takes, and the time to rebuild it. */
  private static final int MAX_FILE_COUNT = 100_000;

  /** A disk that hangs must not keep the node from exiting. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_PENDING_BYTES =
      (int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final ScopedValue<Boolean> IS_WRITING = ScopedValue.newInstance();

  /** Its reads count as uses of the file. {@code readCount} is negative once that exists. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record PendingContent(byte[] bytes, boolean isReadAhead, AtomicInteger readCount) {}

  private final Path directory;
  private final CacheBudget budget;
  private final SlotMap<String, Path> files;

  /** The contents that wait for {@link #writer}. Reads are served from here meanwhile. */
  private final Map<String, PendingContent> pendingContents = new ConcurrentHashMap<>();

  private final Semaphore pendingBytePermits = new Semaphore(MAX_PENDING_BYTES, /* fair= */ true);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("disk-cache").daemon().factory());
  private final AtomicInteger taskCount = new AtomicInteger();

  /** Confined to {@link #writer}. */
  private boolean isFailing;

  public DiskCache(Path directory, long capacityBytes) {
    this.directory = directory;
    this.budget =
        new CacheBudget(capacityBytes, MAX_FILE_COUNT, path -> scheduleDeletion((Path) path));
    this.files = new SlotMap<>(budget);
  }

  /**
   * Adopts the files of an earlier process, and deletes those written before {@code oldestTime}.
   */
  public void recoverFiles(Instant oldestTime) {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(Files.createDirectories(directory))) {
      for (Path path : paths) {
        File file = path.toFile();
        if (file.lastModified() < oldestTime.toEpochMilli()) {
          deleteFile(path);
        } else {
          files.getSlot(file.getName()).set(path, roundToBlocks(file.length()));
        }
      }
    } catch (IOException e) {
      LOG.warn("Listing the cache in {} failed", directory, e);
    }
  }

  public CacheBudget getBudget() {
    return budget;
  }

  public boolean contains(String name) {
    return pendingContents.containsKey(name) || files.peekValue(name) != null;
  }

  /** Returns the content of {@code name}, which has {@code length} bytes, or null on a miss. */
  public byte @Nullable [] read(String name, int length) {
    PendingContent pending = pendingContents.get(name);
    if (pending != null) {
      if (pending.readCount().incrementAndGet() < 0) {
        var _ = files.findValue(name);
      }
      return pending.bytes();
    }
    Path path = files.findValue(name);
    if (path == null) {
      return null;
    }
    try (DataInputStream input = new DataInputStream(new FileInputStream(path.toFile()))) {
      byte[] content = new byte[length];
      input.readFully(content);
      if (input.readInt() == computeChecksum(name, content)) {
        return content;
      }
      LOG.warn("Cache file {} fails its checksum and is discarded", path);
    } catch (IOException e) {
      LOG.debug("Cache file {} is unreadable and is discarded", path, e);
    }
    files.getSlot(name).clear();
    return null;
  }

  /**
   * Stores {@code content}, which nobody may modify, and waits only while too many bytes are
   * pending. If {@code isReadAhead}, its first read does not count as a reuse.
   */
  public void write(String name, byte[] content, boolean isReadAhead) {
    pendingBytePermits.acquireUninterruptibly(countPermits(content));
    scheduleWrite(name, content, isReadAhead);
  }

  /** Like {@link #write}, but drops {@code content} instead of waiting. */
  public void offer(String name, byte[] content) {
    if (!pendingBytePermits.hasQueuedThreads()
        && pendingBytePermits.tryAcquire(countPermits(content))) {
      scheduleWrite(name, content, /* isReadAhead= */ false);
    }
  }

  private static int countPermits(byte[] content) {
    return Math.clamp(content.length, FILE_SYSTEM_BLOCK_BYTES, MAX_PENDING_BYTES);
  }

  private void scheduleWrite(String name, byte[] content, boolean isReadAhead) {
    PendingContent pending = new PendingContent(content, isReadAhead, new AtomicInteger());
    if (pendingContents.putIfAbsent(name, pending) != null) {
      pendingBytePermits.release(countPermits(content));
      return;
    }
    Runnable release =
        () -> {
          pendingContents.remove(name);
          pendingBytePermits.release(countPermits(content));
        };
    Runnable write =
        () -> {
          try {
            // Rewriting a file would truncate it under its readers.
            if (files.peekValue(name) == null) {
              writeFile(name, pending);
            }
          } finally {
            release.run();
          }
        };
    // The pending contents of such a small cache would exceed its capacity.
    boolean isSynchronous = budget.getCapacityBytes() < MAX_PENDING_BYTES;
    if (!(isSynchronous ? tryRunOnWriter(write) : trySchedule(write))) {
      release.run();
    }
  }

  private void scheduleDeletion(Path path) {
    Runnable deletion =
        () -> {
          // The file may have been written again since its eviction.
          if (files.peekValue(path.toFile().getName()) == null) {
            deleteFile(path);
          }
        };
    // The writer deletes at once, so that a queue of writes cannot exceed the capacity.
    if (IS_WRITING.isBound() || !trySchedule(deletion)) {
      deletion.run();
    }
  }

  /** Returns false once the cache is closed. */
  private boolean trySchedule(Runnable task) {
    taskCount.incrementAndGet();
    try {
      writer.execute(
          () -> {
            try {
              ScopedValue.where(IS_WRITING, true).run(task);
            } finally {
              taskCount.decrementAndGet();
            }
          });
      return true;
    } catch (RejectedExecutionException _) {
      taskCount.decrementAndGet();
      return false;
    }
  }

  /** See {@link CacheBudget#evictIdleValues}. Returns once the files are deleted. */
  public void evictIdleFiles(int maxIdleSweepCount) {
    var _ = tryRunOnWriter(() -> budget.evictIdleValues(maxIdleSweepCount));
  }

  /** Like {@link #trySchedule}, but waits for {@code task}. */
  private boolean tryRunOnWriter(Runnable task) {
    FutureTask<Boolean> future = new FutureTask<>(task, true);
    return trySchedule(future) && Futures.await(future);
  }

  /** Returns whether any file is still to be written or deleted. */
  public boolean hasPendingTasks() {
    return taskCount.get() > 0;
  }

  private void writeFile(String name, PendingContent pending) {
    byte[] content = pending.bytes();
    Path path = directory.resolve(name);
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      try (OutputStream output = new FileOutputStream(path.toFile())) {
        output.write(content);
        output.write(Ints.toByteArray(computeChecksum(name, content)));
      }
    } catch (IOException e) {
      deleteFile(path);
      if (!isFailing) {
        isFailing = true;
        // Uploads and spill files need the same disk, and cannot do without it.
        LOG.warn("Writing to the cache in {} failed; evicting all of its files", directory, e);
        budget.evictIdleValues(0);
      }
      return;
    }
    isFailing = false;
    CacheSlot<Path> slot = files.getSlot(name);
    slot.set(path, roundToBlocks((long) content.length + Integer.BYTES));
    if (pending.isReadAhead()) {
      slot.discountNextUse();
    }
    for (int count = pending.readCount().getAndSet(Integer.MIN_VALUE); count > 0; count--) {
      var _ = slot.get();
    }
  }

  /** Refuses further writes, and waits for the pending ones. The files stay. */
  @Override
  public void close() {
    writer.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSE_TIMEOUT);
  }

  private static int computeChecksum(String name, byte[] content) {
    return Checksums.compute(content) ^ name.hashCode();
  }

  private static long roundToBlocks(long byteCount) {
    return Math.ceilDiv(byteCount, FILE_SYSTEM_BLOCK_BYTES) * FILE_SYSTEM_BLOCK_BYTES;
  }

  private static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.debug("Deleting cache file {} failed", path, e);
    }
  }
}
