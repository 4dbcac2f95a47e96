package dev.lockstep.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.TableScan;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.SampledQuery;
import dev.lockstep.server.proto.WorkingSet;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A bounded sample of each dataset's recent short queries, one per shape and tables. Thread-safe.
 */
final class WorkingSets {
  static final int MAX_DATASET_COUNT = 128;
  static final int MAX_QUERIES_PER_DATASET = 128;
  static final int MAX_QUERY_BYTES = 4 << 10;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;

  private static final class Sample {
    final LinkedHashMap<Long, SampledQuery> queriesByShape = new LinkedHashMap<>();
    volatile long lastSampleNanos = CLOCK.getNanos() - SAMPLE_INTERVAL.toNanos();

    synchronized void addQuery(SampledQuery query) {
      queriesByShape.putLast(query.getShape(), query);
      if (queriesByShape.size() > MAX_QUERIES_PER_DATASET) {
        queriesByShape.pollFirstEntry();
      }
    }

    synchronized void removeQueriesBefore(Instant cutoff) {
      queriesByShape.values().removeIf(query -> query.getTimeMillis() < cutoff.toEpochMilli());
    }

    synchronized WorkingSet toMessage() {
      return WorkingSet.newBuilder()
          .addAllQueries(queriesByShape.sequencedValues().reversed())
          .build();
    }
  }

  private final InstantSource wallClock;
  private final Cache<String, Sample> samples =
      Caffeine.newBuilder()
          .maximumSize(MAX_DATASET_COUNT)
          .expireAfterAccess(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  WorkingSets(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  /** Samples a page of a client. A replay must not call this, or a literal would never expire. */
  void recordQuery(
      String dataset, Principal principal, QueryRequest request, List<TableScan> scans) {
    Sample sample = samples.get(dataset, _ -> new Sample());
    if (!CLOCK.hasElapsed(sample.lastSampleNanos, SAMPLE_INTERVAL)) {
      return;
    }
    sample.lastSampleNanos = CLOCK.getNanos();
    ForwardedQuery query = ForwardedQueries.encodeQuery(principal, request);
    if (query.getSerializedSize() <= MAX_QUERY_BYTES) {
      sample.addQuery(
          SampledQuery.newBuilder()
              .setQuery(query)
              .setShape(
                  ShapeHistory.computeShape(request.listSqlTexts())
                      + Lists.transform(scans, TableScan::name).hashCode())
              .setTimeMillis(wallClock.millis())
              .build());
    }
  }

  /** Adds the queries of another process, which keep their times. */
  void addQueries(String dataset, WorkingSet workingSet) {
    for (SampledQuery query : workingSet.getQueriesList().reversed()) {
      samples.get(dataset, _ -> new Sample()).addQuery(query);
    }
  }

  void removeQueriesBefore(Instant cutoff) {
    samples.asMap().values().forEach(sample -> sample.removeQueriesBefore(cutoff));
  }

  WorkingSet getWorkingSet(String dataset) {
    Sample sample = samples.getIfPresent(dataset);
    return sample == null ? WorkingSet.getDefaultInstance() : sample.toMessage();
  }

  /** Returns all working sets by dataset, without postponing their expiry. */
  Map<String, WorkingSet> getWorkingSets() {
    Map<String, WorkingSet> workingSets = new HashMap<>();
    samples.asMap().forEach((dataset, sample) -> workingSets.put(dataset, sample.toMessage()));
    return workingSets;
  }
}
