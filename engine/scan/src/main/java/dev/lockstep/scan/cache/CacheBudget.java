package dev.lockstep.scan.cache;

import com.google.common.collect.EvictingQueue;
import dev.lockstep.common.BargingLock;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Bounds the bytes of a set of slots, with the S3-FIFO policy. A new value enters a probation
 * queue, and reaches the main queue only if it is used again. So a large scan evicts its own values
 * and no others. Thread-safe.
 */
public final class CacheBudget {
  private static final int PROBATION_DIVISOR = 4;
  private static final int MAX_GHOST_COUNT = 50_000;

  private final BargingLock lock = new BargingLock();
  private final long capacityBytes;
  private final int maxValueCount;
  private final Consumer<Object> evictionListener;

  // Guarded by lock.
  private final SlotQueue probation = new SlotQueue();
  private final SlotQueue main = new SlotQueue();

  /** Keeps evicted slots, and so their eviction clocks, reachable from a {@link SlotMap}. */
  private final Queue<CacheSlot<?>> ghosts = EvictingQueue.create(MAX_GHOST_COUNT);

  private long borrowedBytes;

  /** The bytes admitted so far, which measure the distance between two uses. */
  private long clock;

  public CacheBudget(long capacityBytes) {
    this(capacityBytes, Integer.MAX_VALUE, _ -> {});
  }

  /** {@code evictionListener} receives each removed value, outside the lock. */
  CacheBudget(long capacityBytes, int maxValueCount, Consumer<Object> evictionListener) {
    this.capacityBytes = capacityBytes;
    this.maxValueCount = maxValueCount;
    this.evictionListener = evictionListener;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    try (var _ = lock.acquireLock()) {
      return probation.getByteCount() + main.getByteCount();
    }
  }

  void admit(CacheSlot<?> slot, long byteCount, Runnable setValue) {
    List<Object> evicted = new ArrayList<>();
    try (var _ = lock.acquireLock()) {
      boolean isReused =
          main.equals(slot.queue)
              || (slot.evictionClock >= 0 && clock - slot.evictionClock < capacityBytes / 2);
      unlink(slot);
      slot.byteCount = byteCount;
      slot.idleSweepCount = 0;
      setValue.run();
      clock += byteCount;
      (isReused ? main : probation).addSlot(slot);
      if (byteCount > capacityBytes) {
        evict(slot, evicted);
      }
      evictExcess(evicted);
    }
    evicted.forEach(evictionListener);
  }

  /** Keeps {@code byteCount} of the capacity free, but at most three quarters. */
  public void setBorrowedBytes(long byteCount) {
    List<Object> evicted = new ArrayList<>();
    try (var _ = lock.acquireLock()) {
      borrowedBytes = Math.min(byteCount, capacityBytes / 4 * 3);
      evictExcess(evicted);
    }
    evicted.forEach(evictionListener);
  }

  private void evictExcess(List<Object> evicted) {
    while (getUsedBytes() > capacityBytes - borrowedBytes
        || probation.getSlotCount() + main.getSlotCount() > maxValueCount) {
      examineOldestSlot(evicted);
    }
  }

  private void examineOldestSlot(List<Object> evicted) {
    boolean isProbation =
        main.getSlotCount() == 0
            || probation.getByteCount() > (capacityBytes - borrowedBytes) / PROBATION_DIVISOR
            || probation.getSlotCount() > maxValueCount / PROBATION_DIVISOR;
    CacheSlot<?> slot = (isProbation ? probation : main).getFirst();
    if (slot.useCount > 0) {
      slot.useCount--;
      unlink(slot);
      main.addSlot(slot);
    } else {
      evict(slot, evicted);
      slot.evictionClock = clock;
      ghosts.add(slot);
    }
  }

  void release(CacheSlot<?> slot) {
    List<Object> evicted = new ArrayList<>(1);
    try (var _ = lock.acquireLock()) {
      evict(slot, evicted);
    }
    evicted.forEach(evictionListener);
  }

  /** Evicts the values that were not used during the last {@code maxIdleSweepCount} calls. */
  public void evictIdleValues(int maxIdleSweepCount) {
    List<CacheSlot<?>> slots = new ArrayList<>();
    try (var _ = lock.acquireLock()) {
      probation.copyTo(slots);
      main.copyTo(slots);
    }
    for (CacheSlot<?> slot : slots) {
      if (++slot.idleSweepCount >= maxIdleSweepCount) {
        release(slot);
      }
    }
  }

  private void evict(CacheSlot<?> slot, List<Object> evicted) {
    unlink(slot);
    slot.useCount = 0;
    Object value = slot.removeValue();
    if (value != null) {
      evicted.add(value);
    }
  }

  private static void unlink(CacheSlot<?> slot) {
    if (slot.queue != null) {
      slot.queue.removeSlot(slot);
    }
  }
}
