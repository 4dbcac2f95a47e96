package dev.lockstep.scan.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lockstep.format.table.FileLocation;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the most recently added small files, in a ring buffer outside the heap. Each file
 * lives long enough to be promoted, so the collector would otherwise copy all ingested data twice.
 *
 * <p>Readers take no lock, and get a copy, so no statement refers to memory that is overwritten.
 * See journal/following.md. Thread-safe.
 */
public final class SmallFileCache {
  private static final int MAX_CHUNK_BYTES = 4 << 20;
  private static final int BYTES_PER_SLOT = 512;
  private static final int PROBE_COUNT = 8;

  /** A record's header has the offset, length and checksum of its file, and the key's length. */
  private static final int FIXED_HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private final int chunkBytes;
  private final long capacityBytes;

  /** Allocated on first use, and published by a write to {@link #positions}. */
  private final @Nullable ByteBuffer[] chunks;

  /** A hash index of records. A position counts all bytes ever added, and is never 0. */
  private final AtomicLongArray positions;

  /** Records before this position are evicted. It advances before their bytes are overwritten. */
  private volatile long startPosition;

  // Guarded by this.
  private long endPosition;
  private final Deque<Long> sweepEndPositions = new ArrayDeque<>();

  public SmallFileCache(long maxBytes) {
    chunks = new ByteBuffer[Math.toIntExact(Math.max(1, Math.ceilDiv(maxBytes, MAX_CHUNK_BYTES)))];
    chunkBytes = (int) Math.max(1, maxBytes / chunks.length);
    capacityBytes = (long) chunkBytes * chunks.length;
    positions = new AtomicLongArray(Math.toIntExact(capacityBytes / BYTES_PER_SLOT + PROBE_COUNT));
    startPosition = capacityBytes;
    endPosition = capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return endPosition - startPosition;
  }

  boolean containsFile(FileLocation location) {
    return copyRange(location, 0, 0) != null;
  }

  byte @Nullable [] copyFile(FileLocation location) {
    return copyRange(location, 0, location.length());
  }

  /** Returns {@code length} bytes from {@code offset} of a file, or null if it is not cached. */
  byte @Nullable [] copyRange(FileLocation location, long offset, long length) {
    Objects.checkFromIndexSize(offset, length, location.length());
    byte[] header = encodeHeader(location);
    int firstSlot = getFirstSlot(location);
    for (int slot = firstSlot; slot < firstSlot + PROBE_COUNT; slot++) {
      long position = positions.get(slot);
      if (position >= startPosition
          && getChunkOffset(position) + header.length + location.length() <= chunkBytes
          && getChunk(position).getInt(getChunkOffset(position)) == location.checksum()
          && Arrays.equals(copyBytes(position, 0, header.length), header)) {
        byte[] content = copyBytes(position, header.length + (int) offset, (int) length);
        // As with a sequence lock, the copy is valid only if the record has outlived it.
        VarHandle.acquireFence();
        return position >= startPosition ? content : null;
      }
    }
    return null;
  }

  /** Adds {@code content}, which has been verified against {@code location}. */
  void addFile(FileLocation location, byte[] content) {
    byte[] header = encodeHeader(location);
    if (content.length <= chunkBytes - header.length && !containsFile(location)) {
      appendRecord(getFirstSlot(location), header, content);
    }
  }

  private synchronized void appendRecord(int firstSlot, byte[] header, byte[] content) {
    int recordBytes = header.length + content.length;
    int freeBytes = chunkBytes - getChunkOffset(endPosition);
    long position = recordBytes <= freeBytes ? endPosition : endPosition + freeBytes;
    if (chunks[getChunkIndex(position)] == null) {
      chunks[getChunkIndex(position)] = ByteBuffer.allocateDirect(chunkBytes);
    }
    endPosition = position + recordBytes;
    evictRecordsBefore(endPosition - capacityBytes);
    int offset = getChunkOffset(position);
    getChunk(position).put(offset, header).put(offset + header.length, content);

    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + PROBE_COUNT; slot++) {
      oldestSlot = positions.get(slot) < positions.get(oldestSlot) ? slot : oldestSlot;
    }
    positions.set(oldestSlot, position);
  }

  private void evictRecordsBefore(long position) {
    if (position > startPosition) {
      startPosition = position;
      VarHandle.storeStoreFence();
    }
  }

  /** Erases the files that have been cached during the last {@code maxSweepCount} calls. */
  public synchronized void eraseOldFiles(int maxSweepCount) {
    sweepEndPositions.add(endPosition);
    while (sweepEndPositions.size() >= Math.max(1, maxSweepCount)) {
      long position = startPosition;
      evictRecordsBefore(sweepEndPositions.remove());
      while (position < startPosition) {
        int offset = getChunkOffset(position);
        int length = (int) Math.min(chunkBytes - offset, startPosition - position);
        MemorySegment.ofBuffer(getChunk(position)).asSlice(offset, length).fill((byte) 0);
        position += length;
      }
    }
  }

  private static byte[] encodeHeader(FileLocation location) {
    byte[] key = location.objectKey().getBytes(UTF_8);
    FileLocation.Tail tail = location.tail();
    if (tail != null && location.isImported()) {
      // The object can be replaced and imported again.
      key =
          Bytes.concat(key, Ints.toByteArray(tail.checksum()), tail.blockChecksums().toByteArray());
    }
    return ByteBuffer.allocate(FIXED_HEADER_BYTES + key.length)
        .putInt(location.checksum())
        .putLong(location.offset())
        .putLong(location.length())
        .putInt(key.length)
        .put(key)
        .array();
  }

  private int getFirstSlot(FileLocation location) {
    long hash = 31L * (location.objectKey().hashCode() + location.offset()) + location.checksum();
    return Math.floorMod(hash, positions.length() - PROBE_COUNT + 1);
  }

  private byte[] copyBytes(long position, int recordOffset, int length) {
    byte[] bytes = new byte[length];
    getChunk(position).get(getChunkOffset(position) + recordOffset, bytes);
    return bytes;
  }

  private ByteBuffer getChunk(long position) {
    return Objects.requireNonNull(chunks[getChunkIndex(position)]);
  }

  private int getChunkIndex(long position) {
    return (int) (position % capacityBytes / chunkBytes);
  }

  private int getChunkOffset(long position) {
    return (int) (position % chunkBytes);
  }
}
