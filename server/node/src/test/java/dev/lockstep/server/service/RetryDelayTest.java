package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryDelayTest {
  private long nanos;
  private final RetryDelay delay = new RetryDelay(() -> nanos);

  private int runWindow(int startCount, int refusalCount) {
    IntStream.range(0, startCount).forEach(_ -> delay.recordStart());
    IntStream.range(0, refusalCount).forEach(_ -> delay.recordRefusal());
    nanos += RetryDelay.WINDOW.toNanos();
    delay.takeSample();
    return delay.drawSeconds();
  }

  @Test
  void growsOnlyWhileNearlyAllOfManyQueriesAreRefused() {
    assertThat(runWindow(0, 100)).isOne();
    assertThat(runWindow(200, 1_000)).isOne();
    assertThat(runWindow(20, 1_000)).isBetween(4, 9);
    assertThat(runWindow(20, 0)).isBetween(4, 9);

    nanos += RetryDelay.STORM_DURATION.toNanos();
    assertThat(runWindow(20, 0)).isOne();
  }
}
