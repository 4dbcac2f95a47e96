package dev.lockstep.benchmark.flood;

import java.time.Duration;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The responses to the requests that were scheduled in one phase. Not thread-safe. */
public final class PhaseResult {
  private static final int STATUS_OK = 200;
  private static final int STATUS_OVERLOADED = 429;

  private final Phase phase;
  private final Histogram answerNanos = new Histogram(2);
  private final Histogram refusalNanos = new Histogram(2);
  private long failureCount;
  private long receivedAnswerCount;
  private Duration nodeCpuTime = Duration.ZERO;

  PhaseResult(Phase phase) {
    this.phase = phase;
  }

  void recordResponse(int status, long latencyNanos) {
    switch (status) {
      case STATUS_OK -> answerNanos.recordValue(latencyNanos);
      case STATUS_OVERLOADED -> refusalNanos.recordValue(latencyNanos);
      default -> failureCount++;
    }
  }

  /** Counts toward the goodput a response that arrived during this phase, whenever it was sent. */
  void recordArrival(int status) {
    receivedAnswerCount += status == STATUS_OK ? 1 : 0;
  }

  void setNodeCpuTime(Duration time) {
    nodeCpuTime = time;
  }

  double getGoodput() {
    return (double) receivedAnswerCount / phase.duration().toSeconds();
  }

  public long getFailureCount() {
    return failureCount;
  }

  /** Returns one line. Latencies are p50/p99 in ms. */
  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "load=%s answers_per_s=%.0f answer_ms=%s refusals_per_s=%.1f refusal_ms=%s failures=%d node_cores=%.3f",
        phase.load(),
        getGoodput(),
        formatPercentiles(answerNanos),
        (double) refusalNanos.getTotalCount() / phase.duration().toSeconds(),
        formatPercentiles(refusalNanos),
        failureCount,
        (double) nodeCpuTime.toNanos() / phase.duration().toNanos());
  }

  private static String formatPercentiles(Histogram nanos) {
    return String.format(
        Locale.ROOT,
        "%.2f/%.1f",
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6);
  }
}
