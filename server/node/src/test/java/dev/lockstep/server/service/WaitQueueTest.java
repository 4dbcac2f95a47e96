package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WaitQueueTest {
  private final AtomicLong nanos = new AtomicLong();
  private final WaitQueue<String> queue = new WaitQueue<>(nanos::get);

  @Test
  void absorbsABurstAndRefusesBehindAStandingQueue() {
    assertThat(refusesAfterWaiting(WaitQueue.INTERVAL.minusMillis(1))).isFalse();
    assertThat(refusesAfterWaiting(WaitQueue.INTERVAL)).isTrue();
  }

  @Test
  void keepsTheShortTimeoutUntilAnIntervalHasNoRefusal() {
    assertThat(refusesAfterWaiting(WaitQueue.INTERVAL)).isTrue();
    assertThat(refusesAfterWaiting(WaitQueue.TARGET_DELAY.minusMillis(1))).isFalse();
    assertThat(refusesAfterWaiting(WaitQueue.TARGET_DELAY)).isTrue();

    nanos.addAndGet(WaitQueue.INTERVAL.toNanos());

    assertThat(refusesAfterWaiting(WaitQueue.TARGET_DELAY)).isFalse();
  }

  private boolean refusesAfterWaiting(Duration waitTime) {
    assertThat(queue.refusesArrival()).isFalse();
    queue.addLast("head");
    nanos.addAndGet(waitTime.toNanos());
    boolean isRefused = queue.refusesArrival();
    queue.removeFirst();
    return isRefused;
  }
}
