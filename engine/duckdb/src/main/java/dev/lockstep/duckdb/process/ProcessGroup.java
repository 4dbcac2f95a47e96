package dev.lockstep.duckdb.process;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one workload, each started on first use and again after it has ended. Statements
 * normally share one. The isolated process runs one statement at a time, so that its failure has a
 * known cause and harms no other. Thread-safe.
 */
public final class ProcessGroup {
  private static final Duration ISOLATED_IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final Workload workload;
  private final Semaphore isolationPermit = new Semaphore(1, true);
  private @Nullable ChildProcess shared;
  private @Nullable ChildProcess isolated;
  private long lastIsolatedUseNanos;
  private long startCount;
  private long replacedCpuNanos;

  ProcessGroup(Workload workload) {
    this.workload = workload;
  }

  public synchronized ChildProcess getSharedProcess() {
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

  synchronized void stopIdleProcess() {
    if (isolated != null
        && isolated.isRunning()
        && isolationPermit.availablePermits() > 0
        && MonotonicClock.SYSTEM.hasElapsed(lastIsolatedUseNanos, ISOLATED_IDLE_TIMEOUT)) {
      isolated.kill(ExitCause.STOPPED);
    }
  }

  synchronized List<ChildProcess> listRunningProcesses() {
    return Stream.concat(Stream.ofNullable(shared), Stream.ofNullable(isolated))
        .filter(ChildProcess::isRunning)
        .toList();
  }

  synchronized long getStartCount() {
    return startCount;
  }

  synchronized long readCpuNanos() {
    return replacedCpuNanos + readCpuNanos(shared) + readCpuNanos(isolated);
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
