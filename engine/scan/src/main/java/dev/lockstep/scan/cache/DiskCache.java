package dev.lockstep.scan.cache;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Immutable byte arrays in local files, which survive a restart. Each file ends with a checksum of
 * its name and content, so a torn or damaged file is a miss. A failing disk fails no read.
 * Thread-safe.
 */
public final class DiskCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
  private static final int FILE_SYSTEM_BLOCK_BYTES = 4096;

  /** Bounds the heap that the index takes, and the time to rebuild it. */
  private static final int MAX_FILE_COUNT = 100_000;

  /** A disk that hangs must not keep the node from exiting. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final CacheBudget budget;
  private final SlotMap<String, Path> files;
  private final AtomicBoolean isFailing = new AtomicBoolean();

  /** Each write of a file holds it in shared mode. */
  private final StampedLock closeLock = new StampedLock();

  private volatile boolean isClosed;

  public DiskCache(Path directory, long capacityBytes) {
    this.directory = directory;
    this.budget = new CacheBudget(capacityBytes, MAX_FILE_COUNT, path -> deleteFile((Path) path));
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
    return files.peekValue(name) != null;
  }

  /** Returns the content of {@code name}, which has {@code length} bytes, or null on a miss. */
  public byte @Nullable [] read(String name, int length) {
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

  /** Stores {@code content}. If {@code isReadAhead}, its first read does not count as a reuse. */
  public void write(String name, byte[] content, boolean isReadAhead) {
    long stamp = closeLock.readLock();
    try {
      if (!isClosed) {
        writeFile(name, content, isReadAhead);
      }
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  private void writeFile(String name, byte[] content, boolean isReadAhead) {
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
      if (!isFailing.getAndSet(true)) {
        // Uploads and spill files need the same disk, and cannot do without it.
        LOG.warn("Writing to the cache in {} failed; evicting all of its files", directory, e);
        budget.evictIdleValues(0);
      }
      return;
    }
    isFailing.set(false);
    CacheSlot<Path> slot = files.getSlot(name);
    slot.set(path, roundToBlocks((long) content.length + Integer.BYTES));
    if (isReadAhead) {
      slot.discountNextUse();
    }
  }

  /**
   * Stops the writes of requests that are still running, and waits for those begun. The files stay.
   */
  @Override
  public void close() {
    isClosed = true;
    Lock exclusive = closeLock.asWriteLock();
    if (Uninterruptibles.tryLockUninterruptibly(exclusive, CLOSE_TIMEOUT)) {
      exclusive.unlock();
    }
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
