package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaitQueueTest {
  private static final Duration SERVICE_TIME = Duration.ofMillis(4);

  private final AtomicLong nanos = new AtomicLong();
  private final TenantShares shares = new TenantShares(nanos::get);
  private final TenantShare tenant = shares.getShare("tenant");
  private final WaitQueue<TenantShare> queue = new WaitQueue<>(nanos::get);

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
      List<TenantShare> expired = queue.removeExpired(_ -> true);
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
    assertThat(queue.refusesArrival(tenant)).isFalse();
    nanos.incrementAndGet();
    assertThat(queue.refusesArrival(tenant)).isTrue();
    assertThat(queue.refusesArrival(shares.getShare("other"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesOnlyTheTenantsThatFlood(int floodCount) {
    TenantShare other = shares.getShare("other");
    int admittedCount = 0;
    for (int step = 0; step < 2000; step++) {
      for (int index = 0; index < floodCount; index++) {
        admittedCount += countAdmitted(shares.getShare("flood" + index), 3);
      }
      if (step % 250 == 249) {
        assertThat(countAdmitted(other, 16)).isEqualTo(16);
      } else if (step % 250 == 16 * (floodCount + 1)) {
        assertThat(queue.countElements(other)).isZero();
      }
      assertThat(queue.removeExpired(_ -> true)).doesNotContain(other);
      serveElements(1, SERVICE_TIME);
    }
    assertThat(admittedCount).isLessThan(2500);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 200, 10_000})
  void boundsTheDelayWhenAllTenantsOverloadTheNode(int tenantCount) {
    Random random = new Random(1);
    for (int step = 0; step < 2000; step++) {
      for (int index = 0; index < 5; index++) {
        countAdmitted(shares.getShare("tenant" + random.nextInt(tenantCount)), 1);
      }
      queue.removeExpired(_ -> true);
      if (step > 250) {
        assertThat(SERVICE_TIME.multipliedBy(queue.size()))
            .isLessThanOrEqualTo(WaitQueue.OVERLOADED_TIMEOUT);
      }
      serveElements(1, SERVICE_TIME);
    }
  }

  private int countAdmitted(int arrivalCount) {
    return countAdmitted(tenant, arrivalCount);
  }

  private int countAdmitted(TenantShare sender, int arrivalCount) {
    int previousSize = queue.size();
    for (int index = 0; index < arrivalCount; index++) {
      if (!queue.refusesArrival(sender)) {
        queue.addLast(sender, sender);
      }
    }
    return queue.size() - previousSize;
  }

  private void serveElements(int count, Duration serviceTime) {
    for (int index = 0; index < count; index++) {
      nanos.addAndGet(serviceTime.toNanos());
      queue
          .removeFirst(requireNonNull(queue.findFirst(_ -> true)))
          .addUsedNanos(serviceTime.toNanos());
    }
  }
}
