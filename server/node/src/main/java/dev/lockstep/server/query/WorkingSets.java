package dev.lockstep.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.TableScan;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ForwardedQuery;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * A bounded sample of each dataset's recent short queries, one per shape and tables. Thread-safe.
 */
final class WorkingSets {
  private static final int MAX_DATASET_COUNT = 128;
  private static final int MAX_QUERIES_PER_DATASET = 128;
  private static final int MAX_QUERY_BYTES = 4 << 10;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;

  private static final class Sample {
    final LinkedHashMap<Long, ForwardedQuery> queriesByShape = new LinkedHashMap<>();
    volatile long lastSampleNanos = CLOCK.getNanos() - SAMPLE_INTERVAL.toNanos();
  }

  private final Cache<String, Sample> samples =
      Caffeine.newBuilder()
          .maximumSize(MAX_DATASET_COUNT)
          .expireAfterAccess(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  void recordQuery(
      String dataset, Principal principal, QueryRequest request, List<TableScan> scans) {
    Sample sample = samples.get(dataset, _ -> new Sample());
    if (!CLOCK.hasElapsed(sample.lastSampleNanos, SAMPLE_INTERVAL)) {
      return;
    }
    sample.lastSampleNanos = CLOCK.getNanos();
    ForwardedQuery query = ForwardedQueries.encodeQuery(principal, request);
    if (query.getSerializedSize() <= MAX_QUERY_BYTES) {
      synchronized (sample) {
        sample.queriesByShape.putLast(
            ShapeHistory.computeShape(request.listSqlTexts())
                + Lists.transform(scans, TableScan::name).hashCode(),
            query);
        if (sample.queriesByShape.size() > MAX_QUERIES_PER_DATASET) {
          sample.queriesByShape.pollFirstEntry();
        }
      }
    }
  }

  List<ForwardedQuery> listQueries(String dataset) {
    Sample sample = samples.getIfPresent(dataset);
    if (sample == null) {
      return List.of();
    }
    synchronized (sample) {
      return List.copyOf(sample.queriesByShape.sequencedValues().reversed());
    }
  }
}
