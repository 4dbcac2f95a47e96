package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WaitQueueTest {
  private static final Duration SERVICE_TIME = Duration.ofMillis(4);

  private final AtomicLong nanos = new AtomicLong();
  private final WaitQueue<Object> queue = new WaitQueue<>(nanos::get);

  @Test
  void absorbsALargeBurstThatDrains() {
    assertThat(countAdmitted(500)).isEqualTo(500);
    for (int step = 0; step < 100; step++) {
      serveElements(4, Duration.ofMillis(2));
      assertThat(countAdmitted(1)).isOne();
    }
  }

  @Test
  void admitsAFixedNumberOfClientsThatWaitForTheirAnswers() {
    assertThat(countAdmitted(100)).isEqualTo(100);
    for (int step = 0; step < 5000; step++) {
      serveElements(1, SERVICE_TIME);
      assertThat(countAdmitted(1)).isOne();
    }
  }

  @Test
  void holdsTheTargetDelayAndStaysBusyAtThreeTimesCapacity() {
    for (int step = 0; step < 1000; step++) {
      int admittedCount = countAdmitted(3);
      List<Object> expired = queue.removeExpired(_ -> true);
      if (nanos.get() > Duration.ofMillis(500).toNanos()) {
        assertThat(expired).isEmpty();
        assertThat(admittedCount).isLessThanOrEqualTo(1);
        assertThat(SERVICE_TIME.multipliedBy(queue.size()))
            .isCloseTo(WaitQueue.TARGET_DELAY, SERVICE_TIME);
      }
      serveElements(1, SERVICE_TIME);
    }

    serveElements(queue.size(), SERVICE_TIME);
    nanos.addAndGet(WaitQueue.INTERVAL.toNanos());
    assertThat(countAdmitted(100)).isEqualTo(100);
  }

  @Test
  void refusesBehindAShortQueueThatHasStopped() {
    assertThat(countAdmitted(1)).isOne();
    nanos.addAndGet(WaitQueue.INTERVAL.toNanos() - 1);
    assertThat(queue.refusesArrival()).isFalse();
    nanos.incrementAndGet();
    assertThat(queue.refusesArrival()).isTrue();
  }

  private int countAdmitted(int arrivalCount) {
    int previousSize = queue.size();
    for (int index = 0; index < arrivalCount; index++) {
      if (!queue.refusesArrival()) {
        queue.addLast(new Object());
      }
    }
    return queue.size() - previousSize;
  }

  private void serveElements(int count, Duration serviceTime) {
    for (int index = 0; index < count; index++) {
      nanos.addAndGet(serviceTime.toNanos());
      queue.removeFirst();
    }
  }
}
