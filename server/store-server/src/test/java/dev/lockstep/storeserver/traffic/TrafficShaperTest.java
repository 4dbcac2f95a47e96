package dev.lockstep.storeserver.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficShaperTest {
  private static final LatencyModel LATENCY = new LatencyModel(30, 120);

  private final AtomicLong nowNanos = new AtomicLong();
  private final Random random = new Random(1);
  private TrafficShaper shaper = createShaper(Duration.ZERO);

  @Test
  void sharesRateOfNewBucketUntilThrottlingSplitsIt() {
    shaper = createShaper(Duration.ofSeconds(3));
    for (int second = 0; second < 2; second++) {
      assertThat(countAdmitted(RequestType.PUT, "/bucket/a/x/")).isEqualTo(100);
      assertThat(countAdmitted(RequestType.PUT, "/bucket/b/")).isZero();
      // Idle time splits nothing.
      nowNanos.addAndGet(Duration.ofHours(1).toNanos());
    }
    assertThat(shaper.getThrottledCount()).isEqualTo(3_800);

    // The first refusal of the third second splits the bucket, but not its directories.
    assertThat(countAdmitted(RequestType.PUT, "/bucket/a/x/")).isEqualTo(200);
    assertThat(countAdmitted(RequestType.PUT, "/bucket/a/y/")).isZero();
    assertThat(countAdmitted(RequestType.PUT, "/bucket/b/")).isEqualTo(100);
  }

  @Test
  void limitsReadsAndWritesOfEachPrefixSeparately() {
    assertThat(countAdmitted(RequestType.PUT, "/bucket/a/")).isEqualTo(100);
    assertThat(countAdmitted(RequestType.DELETE, "/bucket/a/")).isZero();
    assertThat(countAdmitted(RequestType.GET, "/bucket/a/")).isEqualTo(200);
    assertThat(countAdmitted(RequestType.PUT, "/bucket/b/")).isEqualTo(100);

    nowNanos.addAndGet(Duration.ofMillis(500).toNanos());
    assertThat(countAdmitted(RequestType.PUT, "/bucket/a/")).isEqualTo(50);
  }

  @Test
  void endsAnInjectedBurstAfterItsDuration() {
    shaper.startSlowDown(Duration.ofSeconds(1), 1);
    assertThat(countAdmitted(RequestType.GET, "/bucket/")).isZero();

    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    assertThat(countAdmitted(RequestType.GET, "/bucket/")).isEqualTo(200);
  }

  @Test
  void samplesLatenciesWithTheConfiguredPercentiles() {
    long[] nanos =
        LongStream.generate(() -> LATENCY.sampleLatency(random).toNanos())
            .limit(100_000)
            .sorted()
            .toArray();

    assertThat(nanos[50_000] / 1e6).isCloseTo(30, withinPercentage(3));
    assertThat(nanos[99_000] / 1e6).isCloseTo(120, withinPercentage(3));
  }

  private TrafficShaper createShaper(Duration splitDelay) {
    return new TrafficShaper(
        Optional.of(new TrafficLimits(LATENCY, LATENCY, 1, 100, 200, splitDelay)),
        nowNanos::get,
        random);
  }

  private long countAdmitted(RequestType type, String prefix) {
    return IntStream.range(0, 1000)
        .filter(index -> shaper.admitRequest(type, prefix + index))
        .count();
  }
}
