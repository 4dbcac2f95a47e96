package dev.lockstep.cluster.membership;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.lockstep.cluster.proto.LoadReportMessage;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Collects a node's query load for the coordinator. A lightly loaded node reports less often as the
 * cluster grows, so the coordinator's requests follow the load and not the node count. One thread
 * polls; any may record.
 */
final class LoadReporter {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(2);

  /** All lightly loaded nodes together send 100 reports a second. */
  private static final Duration INTERVAL_PER_MEMBER = Duration.ofMillis(10);

  /**
   * Half of what a one-core node accumulates in {@link #MIN_INTERVAL} at its target utilization.
   */
  private static final long SIGNIFICANT_BUSY_MICROS = 100_000;

  private final MonotonicClock clock;
  private final AtomicLongMap<String> unreportedMicros = AtomicLongMap.create();
  private final AtomicLongMap<String> unreportedRefusals = AtomicLongMap.create();
  private final Set<DatasetJoin> unreportedJoins = ConcurrentHashMap.newKeySet();
  private long lastReportNanos;

  LoadReporter(MonotonicClock clock) {
    this.clock = clock;
    this.lastReportNanos = clock.getNanos();
  }

  void recordQueryTime(String dataset, Duration busyTime) {
    unreportedMicros.addAndGet(Ascii.toLowerCase(dataset), TimeUnit.MICROSECONDS.convert(busyTime));
  }

  void recordRefusal(String dataset) {
    unreportedRefusals.incrementAndGet(Ascii.toLowerCase(dataset));
  }

  void recordJoin(String dataset, String joinedDataset) {
    unreportedJoins.add(
        new DatasetJoin(Ascii.toLowerCase(dataset), Ascii.toLowerCase(joinedDataset)));
  }

  /** Removes and returns the unreported load, if a report is due. */
  Optional<LoadReportMessage> pollReport(int memberCount, boolean hasOtherNews) {
    if (!isReportDue(memberCount, hasOtherNews)) {
      return Optional.empty();
    }
    lastReportNanos = clock.getNanos();
    LoadReportMessage.Builder report = LoadReportMessage.newBuilder();
    for (String dataset : List.copyOf(unreportedMicros.asMap().keySet())) {
      report.putBusyMicrosByDataset(dataset, unreportedMicros.remove(dataset));
    }
    for (String dataset : List.copyOf(unreportedRefusals.asMap().keySet())) {
      report.putRefusalCountsByDataset(dataset, unreportedRefusals.remove(dataset));
    }
    for (DatasetJoin join : List.copyOf(unreportedJoins)) {
      unreportedJoins.remove(join);
      report.addJoins(join.toMessage());
    }
    return Optional.of(report.build());
  }

  private boolean isReportDue(int memberCount, boolean hasOtherNews) {
    return clock.hasElapsed(lastReportNanos, MIN_INTERVAL)
        && (hasOtherNews
            || !unreportedRefusals.isEmpty()
            || unreportedMicros.sum() >= SIGNIFICANT_BUSY_MICROS
            || (!unreportedMicros.isEmpty()
                && clock.hasElapsed(
                    lastReportNanos, INTERVAL_PER_MEMBER.multipliedBy(memberCount))));
  }
}
