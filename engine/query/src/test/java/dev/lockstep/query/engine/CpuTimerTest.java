package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.junit.jupiter.api.Test;

class CpuTimerTest {
  private static final long HOUR_NANOS = 3_600_000_000_000L;
  private static final long WORK_NANOS = 20_000_000;

  private final CpuTimer timer = new CpuTimer();

  @Test
  void subtractsTheCpuTimeOfTheThreadFromTheElapsedTime() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long outerStartNanos = threads.getCurrentThreadCpuTime();
    timer.start(0);
    long innerStartNanos = threads.getCurrentThreadCpuTime();
    while (threads.getCurrentThreadCpuTime() - innerStartNanos < WORK_NANOS) {
      Thread.onSpinWait();
    }

    long cpuNanos = HOUR_NANOS - timer.stop(HOUR_NANOS);

    assertThat(cpuNanos).isBetween(WORK_NANOS, threads.getCurrentThreadCpuTime() - outerStartNanos);
  }

  @Test
  void reportsNothingForADiscardedInterval() {
    timer.start(0);
    timer.discard();

    assertThat(timer.stop(HOUR_NANOS)).isZero();
  }
}
