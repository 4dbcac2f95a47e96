package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.junit.jupiter.api.Test;

class CpuTimerTest {
  private static final long ESTIMATE_NANOS = 7;
  private static final long WORK_NANOS = 20_000_000;

  private final CpuTimer timer = new CpuTimer();

  @Test
  void measuresTheCpuTimeOfTheThread() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long outerStartNanos = threads.getCurrentThreadCpuTime();
    timer.start();
    long innerStartNanos = threads.getCurrentThreadCpuTime();
    while (threads.getCurrentThreadCpuTime() - innerStartNanos < WORK_NANOS) {
      Thread.onSpinWait();
    }

    long cpuNanos = timer.stop(ESTIMATE_NANOS);

    assertThat(cpuNanos).isBetween(WORK_NANOS, threads.getCurrentThreadCpuTime() - outerStartNanos);
  }

  @Test
  void returnsTheEstimateForADiscardedInterval() {
    timer.start();
    timer.discard();

    assertThat(timer.stop(ESTIMATE_NANOS)).isEqualTo(ESTIMATE_NANOS);
  }
}
