package dev.lockstep.query.sql.template;

import com.github.benmanes.caffeine.cache.Cache;
import dev.lockstep.duckdb.Execution;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Fills a cache so that concurrent statements load each absent value once. Thread-safe. */
public final class SharedLoads<K, V> {
  private final Cache<K, V> cache;
  private final Map<K, CompletableFuture<Boolean>> runningLoads = new ConcurrentHashMap<>();

  public SharedLoads(Cache<K, V> cache) {
    this.cache = cache;
  }

  /**
   * Runs {@code loader}, which may store its result under {@code key}, unless another statement
   * does so first. Only the wait is shared: one statement's failure or timeout never becomes
   * another's.
   */
  public V loadValue(K key, Execution execution, Supplier<V> loader) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    CompletableFuture<Boolean> running = runningLoads.putIfAbsent(key, completion);
    try {
      if (running != null) {
        var _ = execution.await(running);
      }
      V cached = cache.getIfPresent(key);
      return cached == null ? loader.get() : cached;
    } finally {
      runningLoads.remove(key, completion);
      completion.complete(true);
    }
  }
}
