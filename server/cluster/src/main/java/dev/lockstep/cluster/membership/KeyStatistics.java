package dev.lockstep.cluster.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.shard.KeySample;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.ShardKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that the writes and queries of one dataset have had recently. Not thread-safe. */
final class KeyStatistics {
  private static final int MAX_SAMPLE_COUNT = 8_192;
  private static final Duration RATE_PERIOD = Duration.ofSeconds(20);

  /** The first report of a node has the writes of this period. */
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  private static final int MIN_VOTE_COUNT = 32;
  private static final int MAX_VOTE_COUNT = 512;

  /** A page without the key needs all shards, so a key is adopted and kept by these shares. */
  private static final double MIN_NEW_KEY_SHARE = 0.75;

  private static final double MIN_KEPT_KEY_SHARE = 0.5;

  private record TimedSample(long nanos, KeySample sample) {}

  private final Deque<TimedSample> samples = new ArrayDeque<>();
  private final Deque<Optional<ShardKey>> votes = new ArrayDeque<>();
  private final Map<ShardKey, String> claimsByKey = new HashMap<>();
  private long lastReportNanos;

  void addSample(long nanos, KeySample sample) {
    lastReportNanos = nanos;
    samples.add(new TimedSample(nanos, sample));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.remove();
    }
  }

  void addVote(long nanos, @Nullable ShardKey key, String claim) {
    lastReportNanos = nanos;
    votes.add(Optional.ofNullable(key));
    if (votes.size() > MAX_VOTE_COUNT) {
      votes.remove();
    }
    if (key != null && !claim.isEmpty()) {
      claimsByKey.put(key, claim);
    }
  }

  long getLastReportNanos() {
    return lastReportNanos;
  }

  Optional<String> findClaim(ShardKey key) {
    return Optional.ofNullable(claimsByKey.get(key));
  }

  /** Returns the key of most queries. Before the first ones, it is the sort key of the writes. */
  Optional<ShardKey> chooseKey(@Nullable ShardKey currentKey) {
    if (votes.size() < MIN_VOTE_COUNT) {
      return Optional.ofNullable(currentKey)
          .or(
              () ->
                  findMostFrequentKey(
                      samples.stream().map(timed -> Optional.ofNullable(timed.sample.key())),
                      MIN_KEPT_KEY_SHARE * samples.size()));
    }
    return findMostFrequentKey(votes.stream(), MIN_KEPT_KEY_SHARE * votes.size())
        .filter(key -> key.equals(currentKey))
        .or(() -> findMostFrequentKey(votes.stream(), MIN_NEW_KEY_SHARE * votes.size()));
  }

  private static Optional<ShardKey> findMostFrequentKey(
      Stream<Optional<ShardKey>> keys, double minCount) {
    Multiset<ShardKey> counts = HashMultiset.create();
    keys.flatMap(Optional::stream).forEach(counts::add);
    return counts.elementSet().stream()
        .filter(key -> counts.count(key) >= minCount)
        .max(Comparator.comparingInt(counts::count));
  }

  /** Returns the memory that {@link ShardAssignment#RESIDENT_PERIOD} of all writes would take. */
  double estimateAllBytes(long nowNanos) {
    return estimateBytes(nowNanos, _ -> true);
  }

  /** Like {@link #estimateAllBytes}, for the tables that {@code key} divides. */
  double estimateDividedBytes(long nowNanos, ShardKey key) {
    return estimateBytes(nowNanos, sample -> key.equals(sample.key()));
  }

  private double estimateBytes(long nowNanos, Predicate<KeySample> filter) {
    long byteCount = 0;
    long periodNanos = 0;
    for (TimedSample timed : samples) {
      long ageNanos = nowNanos - timed.nanos;
      if (filter.test(timed.sample) && ageNanos < RATE_PERIOD.toNanos()) {
        byteCount += timed.sample.byteCount();
        periodNanos = Math.max(periodNanos, ageNanos);
      }
    }
    // The oldest report covers the interval before it, and the newest is half of one old.
    return (double) byteCount
        * ShardAssignment.RESIDENT_PERIOD.toNanos()
        / Math.max(REPORT_INTERVAL.toNanos(), periodNanos + REPORT_INTERVAL.toNanos() / 2);
  }

  KeyDistribution computeDistribution(ShardKey key) {
    return new KeyDistribution(
        samples.stream()
            .map(TimedSample::sample)
            .filter(sample -> key.equals(sample.key()))
            .flatMap(sample -> Stream.ofNullable(sample.value()))
            .sorted()
            .toList());
  }

  /** Sampled keys in ascending order, each of which stands for about as many bytes. */
  record KeyDistribution(List<Value> keys) {
    private List<Value> selectKeys(KeyRange range) {
      return keys.stream().filter(range::containsKey).toList();
    }

    double computeShare(KeyRange range) {
      return selectKeys(range).size() / Math.max(1.0, keys.size());
    }

    double computeMaxShare(List<KeyRange> ranges) {
      return ranges.stream().mapToDouble(this::computeShare).max().orElse(1);
    }

    /** Returns the points that divide {@code range} evenly; fewer if some keys are frequent. */
    List<Value> listSplitPoints(KeyRange range, int partCount) {
      List<Value> selected = selectKeys(range);
      List<Value> points = new ArrayList<>();
      for (int part = 1; part < partCount && !selected.isEmpty(); part++) {
        Value point = selected.get(part * selected.size() / partCount);
        if (point.compareTo(points.isEmpty() ? selected.getFirst() : points.getLast()) > 0) {
          points.add(point);
        }
      }
      return points;
    }
  }
}
