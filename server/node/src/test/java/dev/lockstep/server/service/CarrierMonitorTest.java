package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CarrierMonitorTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong queuedCount = new AtomicLong(CarrierMonitor.MIN_QUEUED_COUNT);
  private final Queue<Runnable> probes = new ArrayDeque<>();

  @AutoClose
  private final CarrierMonitor monitor =
      new CarrierMonitor(probes::add, queuedCount::get, nowNanos::get);

  @Test
  void refusesOnlyWhileALongQueueLasts() {
    takeSamples(CarrierMonitor.MIN_LATE_SAMPLE_COUNT);
    assertThatCode(monitor::checkAdmissible).doesNotThrowAnyException();

    takeSamples(2);
    assertThatThrownBy(monitor::checkAdmissible)
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

    for (int index = 0; index < 2; index++) {
      probes.remove().run();
      takeSamples(1);
    }
    assertThatCode(monitor::checkAdmissible).doesNotThrowAnyException();

    takeSamples(2);
    assertThatThrownBy(monitor::checkAdmissible)
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  @Test
  void admitsRequestsBehindAFewSlowThreads() {
    queuedCount.decrementAndGet();

    takeSamples(10 * CarrierMonitor.MIN_LATE_SAMPLE_COUNT);

    assertThatCode(monitor::checkAdmissible).doesNotThrowAnyException();
  }

  private void takeSamples(int count) {
    for (int index = 0; index < count; index++) {
      nowNanos.addAndGet(CarrierMonitor.SAMPLE_INTERVAL.toNanos());
      monitor.sampleDelay();
    }
  }
}
