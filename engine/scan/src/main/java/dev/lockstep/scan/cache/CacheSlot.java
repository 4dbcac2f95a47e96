package dev.lockstep.scan.cache;

import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Holds one cached value until its {@link CacheBudget} evicts it. Reading it takes no lock and no
 * lookup. Eviction only drops the reference, so a reader keeps what it has. Thread-safe.
 */
public final class CacheSlot<T> {
  private static final int MAX_USE_COUNT = 3;

  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicReferenceFieldUpdater<CacheSlot, @Nullable Object> VALUE =
      AtomicReferenceFieldUpdater.newUpdater(CacheSlot.class, Object.class, "value");

  private final CacheBudget budget;
  private volatile @Nullable T value;
  private boolean isPinned;

  // Written without a lock: a lost update only changes what is evicted.
  byte useCount;
  short idleSweepCount;

  // Written under the budget's lock.
  volatile long byteCount;
  long evictionClock = -1;
  @Nullable SlotQueue queue;
  @Nullable CacheSlot<?> previous;
  @Nullable CacheSlot<?> next;

  public CacheSlot(CacheBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns a slot that keeps {@code value} for as long as it is referenced, outside any budget.
   */
  public static <T> CacheSlot<T> createPinned(CacheBudget budget, T value) {
    CacheSlot<T> slot = new CacheSlot<>(budget);
    slot.isPinned = true;
    slot.value = value;
    return slot;
  }

  public boolean isPinned() {
    return isPinned;
  }

  /** Returns the value without counting a use. */
  public @Nullable T peek() {
    return value;
  }

  /**
   * Returns the value and counts a use. A scan calls it once, so that only reuse protects a value.
   */
  public @Nullable T get() {
    T current = value;
    if (current != null && (useCount < MAX_USE_COUNT || idleSweepCount > 0)) {
      useCount = (byte) Math.min(MAX_USE_COUNT, useCount + 1);
      idleSweepCount = 0;
    }
    return current;
  }

  /** Sets the value, which may be evicted at once. */
  public void set(T newValue, long newByteCount) {
    T current = value;
    if (current != null
        && newByteCount == byteCount
        && VALUE.compareAndSet(this, current, newValue)) {
      return;
    }
    budget.admit(this, newByteCount, () -> value = newValue);
  }

  /** Makes the next {@link #get} not count, for a value that was read ahead. */
  public void discountNextUse() {
    useCount = -1;
  }

  public void clear() {
    if (value != null && !isPinned) {
      budget.release(this);
    }
  }

  @Nullable Object removeValue() {
    return VALUE.getAndSet(this, null);
  }
}
