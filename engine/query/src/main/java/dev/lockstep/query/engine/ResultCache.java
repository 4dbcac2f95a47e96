package dev.lockstep.query.engine;

import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.duckdb.RowBatch;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Small results, keyed by the statement and the exact content of every table that it reads. */
final class ResultCache {
  /** No result gets more than the inverse of this as its share of the cache. */
  private static final int MIN_RESULTS_PER_CACHE = 64;

  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final long capacityBytes;
  private final LongAdder hitCount = new LongAdder();

  // A key is useful until the next commit, so recency predicts hits and frequency does not.
  private final com.google.common.cache.Cache<String, RowBatch> results;

  ResultCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.results =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes)
            .weigher(
                (String key, RowBatch result) -> Ints.saturatedCast(estimateBytes(key, result)))
            .build();
  }

  /** Returns the key of {@code statement}, or empty if its result must not be cached. */
  Optional<String> findKey(Snapshot snapshot, BoundStatement statement) {
    if (capacityBytes == 0 || snapshot.isProvisional() || !statement.deterministic()) {
      return Optional.empty();
    }
    // Ids and not names, since a name can be dropped and reused. No statement contains NUL.
    return Optional.of(
        statement
            .renderer()
            .render(
                scan ->
                    "\0"
                        + scan.table().getId()
                        + ":"
                        + scan.table().getContentVersion()
                        + ":"
                        + scan.table().getSchema().id()
                        + "\0"));
  }

  Optional<RowBatch> find(String key) {
    Optional<RowBatch> result = Optional.ofNullable(results.getIfPresent(key));
    result.ifPresent(_ -> hitCount.increment());
    return result;
  }

  /** Keeps {@code firstBatch} if it is the whole result and small. */
  void offer(String key, RowBatch firstBatch) {
    if (firstBatch.last()
        && estimateBytes(key, firstBatch) <= capacityBytes / MIN_RESULTS_PER_CACHE) {
      results.put(key, firstBatch);
    }
  }

  long getHitCount() {
    return hitCount.sum();
  }

  private static long estimateBytes(String key, RowBatch result) {
    return ENTRY_OVERHEAD_BYTES + key.length() + result.estimatedBytes();
  }
}
