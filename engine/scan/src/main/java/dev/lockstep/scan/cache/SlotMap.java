package dev.lockstep.scan.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/** Finds slots by key. A slot lives while it has a value or is referenced. Thread-safe. */
public final class SlotMap<K, V> {
  private final CacheBudget budget;
  private final Cache<K, CacheSlot<V>> slots =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  public SlotMap(CacheBudget budget) {
    this.budget = budget;
  }

  public CacheSlot<V> getSlot(K key) {
    return slots.get(key, _ -> new CacheSlot<>(budget));
  }

  public @Nullable V peekValue(K key) {
    CacheSlot<V> slot = slots.getIfPresent(key);
    return slot == null ? null : slot.peek();
  }

  /** Returns the value and counts a use. */
  public @Nullable V findValue(K key) {
    CacheSlot<V> slot = slots.getIfPresent(key);
    return slot == null ? null : slot.get();
  }
}
