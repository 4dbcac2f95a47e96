package dev.lockstep.duckdb.process;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one workload, each started on first use and again after it has ended. Statements
 * normally share one. The isolated process runs one statement at a time, so that its failure has a
 * known cause and harms no other. A retired process only finishes the statements that it has.
 * Thread-safe.
 */
public final class ProcessGroup {
  private static final Duration ISOLATED_IDLE_TIMEOUT = Duration.ofSeconds(10);

  /** Each takes about 100 MiB of the overhead that {@link Supervisor} allows. */
  private static final int MAX_RETIRED_COUNT = 2;

  private final Workload workload;
  private final Semaphore isolationPermit = new Semaphore(1, true);
  private @Nullable ChildProcess shared;
  private @Nullable ChildProcess isolated;
  private @Nullable ChildProcess nextShared;
  private final List<ChildProcess> retired = new ArrayList<>();
  private long lastIsolatedUseNanos;
  private long startCount;
  private long replacedCpuNanos;

  ProcessGroup(Workload workload) {
    this.workload = workload;
  }

  public synchronized ChildProcess getSharedProcess() {
    if (nextShared != null && !requireNonNull(shared).isRunning()) {
      replaceSharedProcess(nextShared);
    }
    if (shared == null || !shared.isRunning()) {
      shared = replaceProcess(shared);
    }
    return shared;
  }

  public Semaphore getIsolationPermit() {
    return isolationPermit;
  }

  /** The caller must hold the isolation permit. */
  public synchronized ChildProcess getIsolatedProcess() {
    lastIsolatedUseNanos = MonotonicClock.SYSTEM.getNanos();
    if (isolated == null || !isolated.isRunning()) {
      isolated = replaceProcess(isolated);
    }
    return isolated;
  }

  /**
   * Asks that {@code process} get no new statement, and returns whether that holds. The shared
   * process is retired only once its replacement is ready, so that no statement waits for a start.
   */
  public synchronized boolean retireProcess(ChildProcess process) {
    if (nextShared == null && retired.size() < MAX_RETIRED_COUNT) {
      if (process.equals(isolated)) {
        retired.add(process);
        isolated = null;
      } else if (process.equals(shared)) {
        ChildProcess next = replaceProcess(null);
        nextShared = next;
        var _ = next.getReadiness().whenComplete((_, _) -> replaceSharedProcess(next));
      }
    }
    return retired.contains(process);
  }

  private synchronized void replaceSharedProcess(ChildProcess next) {
    if (next.equals(nextShared)) {
      retired.add(requireNonNull(shared));
      shared = next;
      nextShared = null;
    }
  }

  synchronized void stopIdleProcesses() {
    for (ChildProcess process : List.copyOf(retired)) {
      if (!process.isRunning() || process.getUsage().getUserCount() == 0) {
        replacedCpuNanos += process.readCpuNanos();
        process.kill(ExitCause.STOPPED);
        retired.remove(process);
      }
    }
    if (isolated != null
        && isolated.isRunning()
        && isolationPermit.availablePermits() > 0
        && MonotonicClock.SYSTEM.hasElapsed(lastIsolatedUseNanos, ISOLATED_IDLE_TIMEOUT)) {
      isolated.kill(ExitCause.STOPPED);
    }
  }

  synchronized List<ChildProcess> listRunningProcesses() {
    return streamProcesses().filter(ChildProcess::isRunning).toList();
  }

  private Stream<ChildProcess> streamProcesses() {
    return Streams.concat(
        Stream.ofNullable(shared),
        Stream.ofNullable(nextShared),
        Stream.ofNullable(isolated),
        retired.stream());
  }

  synchronized long getStartCount() {
    return startCount;
  }

  synchronized long readCpuNanos() {
    return replacedCpuNanos + streamProcesses().mapToLong(ChildProcess::readCpuNanos).sum();
  }

  private static long readCpuNanos(@Nullable ChildProcess process) {
    return process == null ? 0 : process.readCpuNanos();
  }

  private synchronized ChildProcess replaceProcess(@Nullable ChildProcess previous) {
    ChildProcess process = new ChildProcess(workload);
    startCount++;
    replacedCpuNanos += readCpuNanos(previous);
    return process;
  }
}
