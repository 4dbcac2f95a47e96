package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.members.MemberProcesses;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Adds lightweight members to a run. They cannot answer queries, so they leave before the audit.
 */
final class MemberSchedule implements ReportOptions.Hooks {
  private static final Duration VIEW_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final MemberProcesses processes;
  private final int memberCount;
  private final LongSupplier joinedCount;
  private final ClusterSchedule faults;

  /** {@code joinedCount} returns the lightweight members in the view of the query node. */
  MemberSchedule(
      MemberProcesses processes,
      int memberCount,
      LongSupplier joinedCount,
      ClusterSchedule faults) {
    this.processes = processes;
    this.memberCount = memberCount;
    this.joinedCount = joinedCount;
    this.faults = faults;
  }

  @Override
  public void runBeforeWarmUp() {
    try {
      processes.startProcesses();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    awaitJoinedCount(memberCount);
  }

  @Override
  public Optional<String> runBeforeInterval() {
    return faults.runBeforeInterval();
  }

  @Override
  public void runBeforeAudit() {
    processes.stopProcesses();
    awaitJoinedCount(0);
  }

  private void awaitJoinedCount(int expectedCount) {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    for (long count = joinedCount.getAsLong();
        count != expectedCount;
        count = joinedCount.getAsLong()) {
      checkState(
          !MonotonicClock.SYSTEM.hasElapsed(startNanos, VIEW_TIMEOUT),
          "the view has %s lightweight members instead of %s; see logs/members.log",
          count,
          expectedCount);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
