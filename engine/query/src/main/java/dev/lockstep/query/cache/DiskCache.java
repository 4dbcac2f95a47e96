package dev.lockstep.query.cache;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A size-bounded LRU set of local files. An entry appears only when it is complete, and is deleted
 * only when no reader pins it. File names are never reused. Thread-safe.
 *
 * @param <K> identifies immutable content
 */
final class DiskCache<K> {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

  /** Set on every file, so that a write within the same clock tick changes the time too. */
  private static final FileTime MODIFIED_TIME = FileTime.fromMillis(0);

  /** Writes the content of an entry. */
  @FunctionalInterface
  interface Writer {
    /** Returns the CRC32C that the file must have. */
    int write(Path file) throws IOException;
  }

  /** A file of the cache. */
  final class Entry {
    private final K key;
    private final Path path;
    private final long size;
    private final Set<Integer> columnIds;
    private final int checksum;
    private int pinCount = 1; // Guarded by the cache.

    private Entry(K key, Path path, long size, Set<Integer> columnIds, int checksum) {
      this.key = key;
      this.path = path;
      this.size = size;
      this.columnIds = columnIds;
      this.checksum = checksum;
    }

    Path getPath() {
      return path;
    }

    /** Returns whether the file is unchanged; if it is not, removes it from the cache. */
    boolean verify(boolean readContent) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        if (attributes.size() == size
            && attributes.lastModifiedTime().equals(MODIFIED_TIME)
            && (!readContent || Checksums.computeForFile(path) == checksum)) {
          return true;
        }
        LOG.warn("Cache file {} of {} has changed and is discarded", path, key);
      } catch (IOException e) {
        LOG.warn("Cache file {} of {} is unreadable and is discarded", path, key, e);
      }
      synchronized (DiskCache.this) {
        entries.remove(key, this);
      }
      return false;
    }

    void unpin() {
      synchronized (DiskCache.this) {
        if (--pinCount > 0) {
          return;
        }
        pinnedBytes -= size;
        if (equals(entries.get(key))) {
          return;
        }
        usedBytes -= size;
      }
      deleteFile(path);
    }
  }

  private final Path directory;
  private final long capacityBytes;
  private final AtomicLong lastFileNumber = new AtomicLong();

  // Guarded by this. Both sizes include entries that are being written or were replaced.
  private final Map<K, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;
  private long pinnedBytes;

  DiskCache(Path directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized long getUnpinnedCapacity() {
    return capacityBytes - pinnedBytes;
  }

  /** Returns the columns that the entry for {@code key} holds; none if there is no entry. */
  synchronized Set<Integer> getColumnIds(K key) {
    Entry entry = entries.get(key);
    return entry == null ? Set.of() : entry.columnIds;
  }

  /** Pins the entry for {@code key} if it is intact and holds {@code columnIds}. */
  Optional<Entry> pin(K key, Collection<Integer> columnIds) {
    Entry entry;
    synchronized (this) {
      entry = entries.get(key);
      if (entry == null || !entry.columnIds.containsAll(columnIds)) {
        return Optional.empty();
      }
      pinnedBytes += entry.pinCount++ == 0 ? entry.size : 0;
    }
    if (entry.verify(/* readContent= */ true)) {
      return Optional.of(entry);
    }
    entry.unpin();
    return Optional.empty();
  }

  /** Adds or replaces the entry for {@code key} and returns it pinned. */
  Entry put(K key, Set<Integer> columnIds, long size, Writer writer) {
    try {
      return write(key, columnIds, size, writer);
    } catch (IOException firstFailure) {
      // Something else may have filled the disk, so give back all that can be given back.
      LOG.warn(
          "Writing to the cache in {} failed; evicting all unpinned files",
          directory,
          firstFailure);
      evictDownTo(0).forEach(DiskCache::deleteFile);
      try {
        Files.createDirectories(directory);
        return write(key, columnIds, size, writer);
      } catch (IOException e) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "the node cannot write %d bytes to its cache; its disk is full or faulty"
                .formatted(size),
            e);
      }
    }
  }

  private Entry write(K key, Set<Integer> columnIds, long size, Writer writer) throws IOException {
    reserve(size).forEach(DiskCache::deleteFile);
    Path path = directory.resolve(lastFileNumber.incrementAndGet() + ".parquet");
    Entry entry;
    try {
      int checksum = writer.write(path);
      Files.setLastModifiedTime(path, MODIFIED_TIME);
      if (Checksums.computeForFile(path) != checksum) {
        throw new IOException(path + " does not have the content that was written");
      }
      entry = new Entry(key, path, size, columnIds, checksum);
    } catch (IOException | RuntimeException e) {
      deleteFile(path);
      synchronized (this) {
        usedBytes -= size;
        pinnedBytes -= size;
      }
      throw e;
    }
    synchronized (this) {
      Entry replaced = entries.put(key, entry);
      if (replaced != null && replaced.pinCount == 0) {
        usedBytes -= replaced.size;
        deleteFile(replaced.path);
      }
    }
    return entry;
  }

  /** Returns the files to delete before {@code size} bytes are written. */
  private synchronized List<Path> reserve(long size) {
    if (size > getUnpinnedCapacity()) {
      throw new LockstepException(
          size > capacityBytes ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
          "%d bytes do not fit the node's cache of %d bytes, of which running statements hold %d"
              .formatted(size, capacityBytes, pinnedBytes));
    }
    usedBytes += size;
    pinnedBytes += size;
    return evictDownTo(capacityBytes);
  }

  private synchronized List<Path> evictDownTo(long targetBytes) {
    List<Path> evicted = new ArrayList<>();
    for (Iterator<Entry> oldest = entries.values().iterator();
        usedBytes > targetBytes && oldest.hasNext(); ) {
      Entry entry = oldest.next();
      if (entry.pinCount == 0) {
        oldest.remove();
        usedBytes -= entry.size;
        evicted.add(entry.path);
      }
    }
    return evicted;
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Deleting cache file {} failed", file, e);
    }
  }
}
