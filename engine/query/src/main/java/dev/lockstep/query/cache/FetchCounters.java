package dev.lockstep.query.cache;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts the splits that were or were not on the node, and the bytes fetched. Thread-safe. */
public final class FetchCounters {
  private final @Nullable FetchCounters parent;
  private final AtomicLong hitCount = new AtomicLong();
  private final AtomicLong missCount = new AtomicLong();
  private final AtomicLong fetchedBytes = new AtomicLong();

  FetchCounters(@Nullable FetchCounters parent) {
    this.parent = parent;
  }

  void add(long hits, long misses, long bytes) {
    hitCount.addAndGet(hits);
    missCount.addAndGet(misses);
    fetchedBytes.addAndGet(bytes);
    if (parent != null) {
      parent.add(hits, misses, bytes);
    }
  }

  public long getHitCount() {
    return hitCount.get();
  }

  public long getMissCount() {
    return missCount.get();
  }

  public long getFetchedBytes() {
    return fetchedBytes.get();
  }
}
