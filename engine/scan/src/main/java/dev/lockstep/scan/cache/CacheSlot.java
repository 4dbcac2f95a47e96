package dev.lockstep.scan.cache;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds one cached value until its {@link CacheBudget} evicts it. Reading it takes no lock and no
 * lookup. Eviction only drops the reference, so a reader keeps what it has. Thread-safe.
 */
public final class CacheSlot<T> {
  private static final int MAX_USE_COUNT = 3;

  private final CacheBudget budget;
  private final AtomicReference<@Nullable T> value = new AtomicReference<>();

  // Written without a lock: a lost update only changes what is evicted.
  byte useCount;
  short idleSweepCount;

  // Written under the budget's lock.
  volatile long byteCount;
  long evictionClock = -1;

  public CacheSlot(CacheBudget budget) {
    this.budget = budget;
  }

  /** Returns the value without counting a use. */
  public @Nullable T peek() {
    return value.get();
  }

  /**
   * Returns the value and counts a use. A scan calls it once, so that only reuse protects a value.
   */
  public @Nullable T get() {
    T current = value.get();
    if (current != null && (useCount < MAX_USE_COUNT || idleSweepCount > 0)) {
      useCount = (byte) Math.min(MAX_USE_COUNT, useCount + 1);
      idleSweepCount = 0;
    }
    return current;
  }

  /** Sets the value, which may be evicted at once. */
  public void set(T newValue, long newByteCount) {
    T current = value.get();
    if (current != null && newByteCount == byteCount && value.compareAndSet(current, newValue)) {
      return;
    }
    budget.admit(this, newByteCount, () -> value.set(newValue));
  }

  /** Makes the next {@link #get} not count, for a value that was read ahead. */
  public void discountNextUse() {
    useCount = -1;
  }

  public void clear() {
    if (value.get() != null) {
      budget.release(this);
    }
  }

  @Nullable T removeValue() {
    return value.getAndSet(null);
  }
}
