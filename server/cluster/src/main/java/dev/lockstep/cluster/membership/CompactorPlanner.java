package dev.lockstep.cluster.membership;

import com.google.common.base.Ascii;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;

/**
 * Decides how many nodes divide the tables and large commits of each dataset for compaction. Each
 * of them writes its own packs and receives all of the dataset's commits, so a dataset has one
 * until that would be busy. See journal/compaction-assignment.md. Thread-safe.
 */
final class CompactorPlanner {
  /** The measured CPU time of a maintenance node for each small file or delete. */
  private static final long NANOS_PER_ENTRY = 100_000;

  /** The same for each stored byte of a commit; see journal/seal-steps.md. */
  private static final long NANOS_PER_BYTE = 20;

  /** Half of what minor rounds may use of a node that has other duties. */
  private static final double MAX_SHARE_OF_NODE = 0.25;

  /** A dataset keeps its compactors while this multiple of its load would need them. */
  private static final double SHRINK_FACTOR = 2;

  static final int MAX_COMPACTOR_COUNT = 8;

  private final LoadEstimator loads;
  private final LoadEstimator byteLoads;

  CompactorPlanner(MonotonicClock clock) {
    this.loads = new LoadEstimator(clock);
    this.byteLoads = new LoadEstimator(clock);
  }

  void addEntries(String dataset, int entryCount) {
    loads.addBusyTime(Ascii.toLowerCase(dataset), Duration.ofNanos(NANOS_PER_ENTRY * entryCount));
  }

  void addBytes(String dataset, long byteCount) {
    byteLoads.addBusyTime(Ascii.toLowerCase(dataset), Duration.ofNanos(NANOS_PER_BYTE * byteCount));
  }

  /**
   * Returns the cores that each dataset's entries take to compact. Following it takes about as
   * many.
   */
  Map<String, Double> getWriteLoads() {
    return loads.getLoads();
  }

  /** Returns the counts above one, by dataset. */
  Map<String, Integer> planCounts(List<Member> members, Map<String, Integer> previousCounts) {
    IntSummaryStatistics coreCounts =
        members.stream()
            .filter(ClusterView::isMaintainer)
            .mapToInt(Member::coreCount)
            .summaryStatistics();
    double maxLoad = MAX_SHARE_OF_NODE * Math.max(1, coreCounts.getAverage());
    int maxCount = (int) Math.min(MAX_COMPACTOR_COUNT, coreCounts.getCount());
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Double> totalLoads = new HashMap<>(loads.getLoads());
    byteLoads.getLoads().forEach((dataset, load) -> totalLoads.merge(dataset, load, Double::sum));
    totalLoads.forEach(
        (dataset, load) -> {
          int count =
              Math.clamp(
                  previousCounts.getOrDefault(dataset, 1),
                  (int) Math.ceil(load / maxLoad),
                  (int) Math.ceil(SHRINK_FACTOR * load / maxLoad));
          counts.put(dataset, Math.min(maxCount, count));
        });
    counts.values().removeIf(count -> count <= 1);
    return counts;
  }
}
