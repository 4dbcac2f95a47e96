package dev.lockstep.scan.cache;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue that is linked through its slots, and so adds no object to them. Not thread-safe.
 */
final class SlotQueue {
  private @Nullable CacheSlot<?> first;
  private @Nullable CacheSlot<?> last;
  private int slotCount;
  private long byteCount;

  int getSlotCount() {
    return slotCount;
  }

  long getByteCount() {
    return byteCount;
  }

  CacheSlot<?> getFirst() {
    return requireNonNull(first);
  }

  void copyTo(Collection<CacheSlot<?>> target) {
    for (CacheSlot<?> slot = first; slot != null; slot = slot.next) {
      target.add(slot);
    }
  }

  /** Appends {@code slot}, which is in no queue. */
  void addSlot(CacheSlot<?> slot) {
    slot.queue = this;
    slot.previous = last;
    if (last == null) {
      first = slot;
    } else {
      last.next = slot;
    }
    last = slot;
    slotCount++;
    byteCount += slot.byteCount;
  }

  void removeSlot(CacheSlot<?> slot) {
    if (slot.previous == null) {
      first = slot.next;
    } else {
      slot.previous.next = slot.next;
    }
    if (slot.next == null) {
      last = slot.previous;
    } else {
      slot.next.previous = slot.previous;
    }
    slot.queue = null;
    slot.previous = null;
    slot.next = null;
    slotCount--;
    byteCount -= slot.byteCount;
  }
}
