package dev.lockstep.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestPolicyTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final EndpointPool<String> pool = new EndpointPool<>(List.of("a", "b"), nowNanos::get);

  @Test
  void budgetBoundsExtraRequests() {
    RequestBudget budget = new RequestBudget(0.125, 10);
    int grantedCount = 0;
    for (int index = 0; index < 800; index++) {
      budget.recordRequest();
      grantedCount += budget.tryAcquire() ? 1 : 0;
    }

    assertThat(grantedCount).isBetween(100, 110);
  }

  @Test
  void latencyWindowFollowsRecentSamples() {
    LatencyWindow window = new LatencyWindow(0.9, Duration.ofNanos(7));
    assertThat(window.getQuantileNanos()).isEqualTo(7);

    LongStream.range(0, 512).forEach(_ -> window.recordLatency(1_000_000));
    LongStream.range(0, 512).forEach(window::recordLatency);

    assertThat(window.getQuantileNanos()).isEqualTo(460);
  }

  @Test
  void hedgerSendsAThirdCopyIfTheFirstHedgeStallsToo() {
    Hedger hedger = new Hedger(nowNanos::get);
    LongStream.range(0, 64).forEach(index -> hedger.runRequest(_ -> index));
    AtomicLong copyCount = new AtomicLong();
    CountDownLatch testFinished = new CountDownLatch(1);

    long winningCopy =
        hedger.runRequest(
            _ -> {
              long copyNumber = copyCount.incrementAndGet();
              if (copyNumber < 3) {
                Uninterruptibles.awaitUninterruptibly(testFinished);
              }
              return copyNumber;
            });
    testFinished.countDown();

    assertThat(winningCopy).isEqualTo(3);
  }

  @Test
  void eagerHedgerSendsEveryRequestTwiceRegardlessOfBudget() throws InterruptedException {
    Hedger hedger = new Hedger(nowNanos::get, /* isEager= */ true);
    CountDownLatch remainingCopies = new CountDownLatch(200);

    for (int index = 0; index < 100; index++) {
      hedger.runRequest(
          _ -> {
            remainingCopies.countDown();
            return true;
          });
    }

    assertThat(remainingCopies.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void poolAvoidsAnEndpointWithAnUnansweredRequest() {
    String frozen = pool.acquireEndpoint(_ -> true).getClient();

    assertThat(sendRequests()).doesNotContain(frozen);
  }

  @Test
  void poolPrefersABusierEndpointToOneThatStoppedAnswering() {
    String frozen = pool.acquireEndpoint(_ -> true).getClient();
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());

    for (int index = 0; index < 10; index++) {
      assertThat(pool.acquireEndpoint(_ -> true).getClient()).isNotEqualTo(frozen);
    }
  }

  @Test
  void poolReturnsToAFailedEndpointAfterItsPenalty() {
    var failed = pool.acquireEndpoint(_ -> true);
    failed.recordFailure();
    failed.release();
    assertThat(sendRequests()).doesNotContain(failed.getClient());

    nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(sendRequests()).contains("a", "b");
  }

  @Test
  void poolAvoidsASlowEndpointUntilItsLatencyIsOld() {
    var slow = pool.acquireEndpoint(_ -> true);
    slow.recordLatency(Duration.ofMillis(300));
    slow.release();
    assertThat(sendRequests()).doesNotContain(slow.getClient());

    nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(sendRequests()).contains("a", "b");
  }

  @Test
  void poolPrefersTheEndpointWithTheObjectUnlessItHasFailed() {
    for (int index = 0; index < 4; index++) {
      assertThat(pool.acquireEndpoint("b"::equals).getClient()).isEqualTo("b");
    }

    pool.acquireEndpoint("b"::equals).recordFailure();
    assertThat(pool.acquireEndpoint("b"::equals).getClient()).isEqualTo("a");
  }

  private List<String> sendRequests() {
    List<String> clients = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      var endpoint = pool.acquireEndpoint(_ -> true);
      clients.add(endpoint.getClient());
      endpoint.release();
    }
    return clients;
  }
}
