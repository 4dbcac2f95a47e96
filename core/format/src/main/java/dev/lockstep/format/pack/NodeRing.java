package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import dev.lockstep.common.BargingLock;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the most recently added nodes, in one circular array with a hash index. It has no
 * object for each node, so the collector neither marks nor copies its content. Thread-safe.
 */
final class NodeRing {
  /** A node's epoch and kind, sequence and offset. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int BYTES_PER_SLOT = 128;
  private static final int PROBE_COUNT = 8;

  private final BargingLock lock = new BargingLock();
  private final int capacityBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /**
   * Positions count all bytes ever added. The first is beyond the capacity, so 0 is overwritten.
   */
  private long[] positions = new long[PROBE_COUNT];

  private long endPosition;

  NodeRing(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.endPosition = 2L * capacityBytes + 1;
  }

  void addNode(NodeRef ref, Node node) {
    try (var _ = lock.acquireLock()) {
      appendRecord(ref, node);
    }
  }

  private void appendRecord(NodeRef ref, Node node) {
    int recordBytes = HEADER_BYTES + ref.length();

    if (recordBytes > capacityBytes / 4) {
      return;
    }
    if (buffer.capacity() == 0) {
      buffer = ByteBuffer.allocate(capacityBytes);
      positions = new long[capacityBytes / BYTES_PER_SLOT + PROBE_COUNT];
    }
    if (getOffset(endPosition) + recordBytes > capacityBytes) {
      endPosition += capacityBytes - getOffset(endPosition);
    }
    int firstSlot = getFirstSlot(ref);
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + PROBE_COUNT; slot++) {
      oldestSlot = positions[slot] < positions[oldestSlot] ? slot : oldestSlot;
    }
    positions[oldestSlot] = endPosition;
    buffer
        .position(getOffset(endPosition))
        .putLong(encodeEpoch(ref.pack()))
        .putLong(ref.pack().sequence())
        .putInt(ref.offset());
    node.toBytes().copyTo(buffer);
    endPosition += recordBytes;
  }

  boolean hasNode(NodeRef ref) {
    try (var _ = lock.acquireLock()) {
      return findOffset(ref) >= 0;
    }
  }

  @Nullable ByteString findBytes(NodeRef ref) {
    try (var _ = lock.acquireLock()) {
      int offset = findOffset(ref);
      return offset < 0
          ? null
          : ByteString.copyFrom(buffer.array(), offset + HEADER_BYTES, ref.length());
    }
  }

  /** Returns -1 if the ring lacks the node. */
  private int findOffset(NodeRef ref) {
    int firstSlot = getFirstSlot(ref);
    for (int slot = firstSlot; slot < firstSlot + PROBE_COUNT; slot++) {
      if (endPosition - positions[slot] <= capacityBytes) {
        int offset = getOffset(positions[slot]);
        if (buffer.getLong(offset) == encodeEpoch(ref.pack())
            && buffer.getLong(offset + Long.BYTES) == ref.pack().sequence()
            && buffer.getInt(offset + 2 * Long.BYTES) == ref.offset()) {
          return offset;
        }
      }
    }
    return -1;
  }

  private int getFirstSlot(NodeRef ref) {
    return Math.floorMod(ref.checksum() + 31 * ref.hashCode(), positions.length - PROBE_COUNT + 1);
  }

  private int getOffset(long position) {
    return (int) (position % capacityBytes);
  }

  private static long encodeEpoch(PackId pack) {
    return (pack.epoch() << 1) | (pack.checkpoint() ? 1 : 0);
  }
}
