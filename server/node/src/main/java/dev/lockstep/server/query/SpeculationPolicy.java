package dev.lockstep.server.query;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.server.metrics.NodeMetrics;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides which pages run their first statement while the witnesses confirm the latest version. See
 * journal/speculative-reads.md. Thread-safe.
 */
final class SpeculationPolicy {
  /** A longer statement gains little from a round trip, and is expensive to repeat. */
  private static final Duration MAX_EXPECTED_TIME = Duration.ofMillis(10);

  /** Bounds the repeated work when the feed lags, as it does under overload. */
  private final AttemptBudget reruns = new AttemptBudget();

  private final ShapeHistory excludedShapes = new ShapeHistory();
  private final LongAdder confirmedCount = new LongAdder();
  private final LongAdder discardedCount = new LongAdder();

  void registerMetrics(NodeMetrics metrics) {
    String name = "speculative_queries";
    String description = "Statements that ran during their version check";
    metrics.addCounter(name, description, confirmedCount::sum, "outcome", "confirmed");
    metrics.addCounter(name, description, discardedCount::sum, "outcome", "discarded");
  }

  boolean allowsRequest(QueryRequest request, List<String> datasets) {
    return request.source() instanceof ReadSource.Selected(VersionSelector.Latest _)
        && datasets.size() == 1
        && reruns.hasAttempt();
  }

  /** {@code expectedTime} is zero for a new shape. */
  boolean allowsShape(long shape, Duration expectedTime) {
    return expectedTime.isPositive()
        && expectedTime.compareTo(MAX_EXPECTED_TIME) < 0
        && excludedShapes.findLatency(shape).isEmpty();
  }

  /** Records that {@code shape} has needed DuckDB, or more than its dataset. */
  void excludeShape(long shape) {
    excludedShapes.recordLatency(shape, Duration.ZERO);
  }

  /** Records an answered page, speculative or not. */
  void recordPage() {
    reruns.recordPage();
  }

  void recordOutcome(boolean isConfirmed) {
    if (isConfirmed) {
      confirmedCount.increment();
    } else {
      discardedCount.increment();
      var _ = reruns.tryAcquireAttempt();
    }
  }
}
