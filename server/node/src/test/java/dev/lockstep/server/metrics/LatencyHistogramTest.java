package dev.lockstep.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
  @Test
  void mergedQuantilesAreWithinTheStatedError() {
    long[] micros =
        new Random(1)
            .doubles(9_000, 3, 21)
            .mapToLong(log -> (long) Math.exp(log))
            .sorted()
            .toArray();
    LatencyHistogram merged = new LatencyHistogram();
    LatencyHistogram node = new LatencyHistogram();

    for (int index = 0; index < micros.length; index++) {
      node.recordLatency(1000 * micros[index]);
      if (index % 1000 == 999) {
        merged.addCounts(node.drainCounts());
      }
    }

    assertThat(merged.getCount()).isEqualTo(micros.length);
    assertThat(node.computeQuantileMillis(0.5)).isNull();
    for (int percent = 1; percent <= 100; percent++) {
      double quantile = percent / 100.0;
      assertThat(merged.computeQuantileMillis(quantile))
          .isCloseTo(
              micros[(int) Math.ceil(quantile * micros.length) - 1] / 1e3, withinPercentage(6.25));
    }
  }

  @Test
  void countsExtremeLatencies() {
    LatencyHistogram histogram = new LatencyHistogram();

    histogram.recordLatency(-1);
    histogram.recordLatency(Duration.ofDays(1).toNanos());

    assertThat(histogram.computeQuantileMillis(0)).isZero();
    assertThat(histogram.computeQuantileMillis(1)).isGreaterThan(3_600_000);
  }
}
