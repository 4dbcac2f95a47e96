package dev.lockstep.scan.file;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.cache.SlotMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of small files, grouped by their object. A follower receives dozens of files per commit
 * and reads few of them, so a cache entry for each would be most of its heap's objects.
 * Thread-safe.
 */
final class SmallFileCache {
  private static final int BYTES_PER_OBJECT = 500;
  private static final int BYTES_PER_FILE = 60;

  private final SlotMap<String, ObjectFiles> objects;

  SmallFileCache(CacheBudget budget) {
    objects = new SlotMap<>(budget);
  }

  byte @Nullable [] findContent(FileLocation location) {
    ObjectFiles files = objects.peekValue(location.objectKey());
    return files == null ? null : files.findContent(location);
  }

  /** Adds {@code content}, which has been verified against {@code location}. */
  void addContent(FileLocation location, byte[] content) {
    CacheSlot<ObjectFiles> slot = objects.getSlot(location.objectKey());
    synchronized (slot) {
      ObjectFiles files = Objects.requireNonNullElseGet(slot.peek(), ObjectFiles::new);
      if (files.findContent(location) == null) {
        slot.set(files, files.addContent(location, content));
      }
    }
  }

  private static final class ObjectFiles {
    // Guarded by this.
    private final List<byte[]> contents = new ArrayList<>(1);
    private long[] offsets = new long[1];
    private int[] checksums = new int[1];
    private long byteCount = BYTES_PER_OBJECT;

    synchronized byte @Nullable [] findContent(FileLocation location) {
      long offset = location.offset();
      for (int index = contents.size() - 1; index >= 0; index--) {
        if (offsets[index] == offset
            && checksums[index] == location.checksum()
            && contents.get(index).length == location.length()) {
          return contents.get(index);
        }
      }
      return null;
    }

    /** Returns the heap that all files now take. */
    synchronized long addContent(FileLocation location, byte[] content) {
      int index = contents.size();
      offsets = Longs.ensureCapacity(offsets, index + 1, index);
      checksums = Ints.ensureCapacity(checksums, index + 1, index);
      offsets[index] = location.offset();
      checksums[index] = location.checksum();
      contents.add(content);
      byteCount += content.length + BYTES_PER_FILE;
      return byteCount;
    }
  }
}
