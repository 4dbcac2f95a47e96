package dev.lockstep.scan.service;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalCause;
import com.google.common.primitives.Ints;
import java.util.function.Consumer;

/**
 * Bounds the large delete conditions that watches keep in memory. The view of a watch holds its
 * table's recent entries, which the memory cache cannot evict. Thread-safe.
 */
final class WatchedPredicates {
  private final Cache<TableWatch, Long> bytesByWatch;

  /** {@code evictor} must drop a watch. It gets those that were least recently updated. */
  WatchedPredicates(long maxBytes, Consumer<TableWatch> evictor) {
    bytesByWatch =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .weakKeys()
            .maximumWeight(maxBytes)
            .weigher((TableWatch _, Long byteCount) -> Ints.saturatedCast(byteCount))
            .removalListener(
                removal -> {
                  if (removal.getCause() == RemovalCause.SIZE) {
                    evictor.accept(requireNonNull(removal.getKey()));
                  }
                })
            .build();
  }

  void recordSize(TableWatch watch, long byteCount) {
    if (byteCount > 0) {
      bytesByWatch.put(watch, byteCount);
    } else if (bytesByWatch.size() > 0) {
      bytesByWatch.invalidate(watch);
    }
  }
}
