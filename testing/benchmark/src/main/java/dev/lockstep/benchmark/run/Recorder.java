package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.Measurements;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Collects the latencies and counts of a run, in total and per sample interval. Thread-safe. */
final class Recorder {
  /** The length of the first and the last window, which show whether a long run is steady. */
  private static final long STEADY_STATE_WINDOW_NANOS = Duration.ofMinutes(10).toNanos();

  private static final long INTERVAL_NANOS =
      Duration.ofSeconds(Measurements.INTERVAL_SECONDS).toNanos();
  private static final int MAX_ERROR_COUNT = 10;

  private final RunClock clock;
  private final long timeoutNanos;
  private final Measurements total = new Measurements();
  private final Map<String, Long> lastSuccessOffsets =
      new HashMap<>(Map.of(Measurements.QUERY, 0L, Measurements.COMMIT, 0L));
  private final Map<String, Double> longestGapsMs = new TreeMap<>();
  private final Set<String> errors = new LinkedHashSet<>();
  private Measurements interval = new Measurements();

  Recorder(RunClock clock, Duration requestTimeout) {
    this.clock = clock;
    this.timeoutNanos = requestTimeout.toNanos();
  }

  /** Records the time since {@code scheduledOffset} in each of {@code series}. */
  void recordSuccess(long scheduledOffset, List<String> series) {
    recordSuccess(scheduledOffset, series, clock.getOffset() - scheduledOffset);
  }

  void recordSuccess(long scheduledOffset, List<String> series, long latencyNanos) {
    long offset = clock.getOffset();
    synchronized (this) {
      recordLatency(scheduledOffset, series, latencyNanos);
      series.forEach(name -> closeGap(name, offset));
    }
  }

  /** Records a miss, with a latency of at least the request timeout. */
  synchronized void recordFailure(long scheduledOffset, List<String> series, String error) {
    recordLatency(
        scheduledOffset, series, Math.max(timeoutNanos, clock.getOffset() - scheduledOffset));
    addCount(scheduledOffset, Measurements.FAILURES, 1);
    if (scheduledOffset < 0) {
      total.addCount(Measurements.WARM_UP_FAILURES, 1);
    }
    if (errors.size() < MAX_ERROR_COUNT) {
      errors.add(series.getFirst() + (scheduledOffset < 0 ? " in the warm-up: " : ": ") + error);
    }
  }

  synchronized void recordScannedRows(long scheduledOffset, long rowCount) {
    if (scheduledOffset >= 0) {
      total.recordScannedRows(rowCount);
    }
  }

  synchronized void addCount(long scheduledOffset, String name, double increment) {
    interval.addCount(name, increment);
    if (scheduledOffset >= 0) {
      total.addCount(name, increment);
    }
  }

  /** Returns what was recorded since the previous call. */
  synchronized Measurements takeInterval() {
    Measurements finished = interval;
    interval = new Measurements();
    return finished;
  }

  /** Call after the last request has ended. */
  synchronized BenchResult createResult(String target, RunSettings settings, Findings findings) {
    List.copyOf(lastSuccessOffsets.keySet()).forEach(name -> closeGap(name, clock.getEndOffset()));
    total.addCount(Measurements.CHECKED_ANSWERS, (double) findings.getCheckedAnswerCount());
    total.addCount(Measurements.VIOLATIONS, (double) findings.getViolationCount());
    total.addCount(Measurements.TRUE_CONFLICTS, (double) findings.getTrueConflictCount());
    total.addCount(Measurements.FALSE_CONFLICTS, (double) findings.getFalseConflictCount());
    return new BenchResult(
        target,
        settings.describe(),
        settings.duration().toMillis() / 1e3,
        List.of(settings.shardIndex()),
        settings.shardCount(),
        total,
        longestGapsMs,
        findings.listViolations(),
        List.copyOf(errors));
  }

  synchronized void recordLatency(long scheduledOffset, List<String> series, long latencyNanos) {
    for (String name : series) {
      interval.recordLatency(name, latencyNanos);
      if (lastSuccessOffsets.containsKey(name) || name.equals(Measurements.REFUSAL)) {
        total.recordLatency(
            name + Measurements.INTERVAL + Math.floorDiv(scheduledOffset, INTERVAL_NANOS),
            latencyNanos);
      }
      if (scheduledOffset >= 0) {
        total.recordLatency(name, latencyNanos);
        findSteadyStateWindow(name, scheduledOffset)
            .ifPresent(window -> total.recordLatency(name + window, latencyNanos));
      }
    }
  }

  private Optional<String> findSteadyStateWindow(String name, long offset) {
    if (!lastSuccessOffsets.containsKey(name)
        || clock.getEndOffset() < 2 * STEADY_STATE_WINDOW_NANOS) {
      return Optional.empty();
    }
    if (offset < STEADY_STATE_WINDOW_NANOS) {
      return Optional.of(".first_10_minutes");
    }
    return offset >= clock.getEndOffset() - STEADY_STATE_WINDOW_NANOS
        ? Optional.of(".last_10_minutes")
        : Optional.empty();
  }

  private void closeGap(String name, long offset) {
    Long previousOffset = lastSuccessOffsets.get(name);
    if (previousOffset != null && offset > previousOffset) {
      longestGapsMs.merge(name, (offset - previousOffset) / 1e6, Math::max);
      interval.recordLatency(name + Measurements.GAP, offset - previousOffset);
      lastSuccessOffsets.put(name, offset);
    }
  }
}
