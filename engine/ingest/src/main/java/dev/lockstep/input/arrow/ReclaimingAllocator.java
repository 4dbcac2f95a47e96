package dev.lockstep.input.arrow;

import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferManager;
import org.apache.arrow.memory.ReferenceManager;
import org.apache.arrow.memory.RootAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Frees its remaining buffers when it is closed. Arrow loses references to the buffers of a message
 * that it fails to decode, and the garbage collector frees no native memory.
 */
final class ReclaimingAllocator extends RootAllocator {
  private static final int MIN_PRUNE_SIZE = 64;

  private final List<ReferenceManager> allocations = new ArrayList<>();
  private int pruneSize = MIN_PRUNE_SIZE;

  ReclaimingAllocator(long maxBytes) {
    super(maxBytes);
  }

  @Override
  public synchronized ArrowBuf buffer(long size, @Nullable BufferManager manager) {
    if (allocations.size() >= pruneSize) {
      allocations.removeIf(allocation -> allocation.getRefCount() == 0);
      pruneSize = Math.max(MIN_PRUNE_SIZE, 2 * allocations.size());
    }
    ArrowBuf buffer = super.buffer(size, manager);
    if (size > 0) {
      allocations.add(buffer.getReferenceManager());
    }
    return buffer;
  }

  @Override
  public synchronized void close() {
    for (ReferenceManager allocation : allocations) {
      if (allocation.getRefCount() > 0) {
        allocation.release(allocation.getRefCount());
      }
    }
    allocations.clear();
    super.close();
  }
}
