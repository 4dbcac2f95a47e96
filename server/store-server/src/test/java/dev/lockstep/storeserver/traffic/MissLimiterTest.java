package dev.lockstep.storeserver.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MissLimiterTest {
  private static final Duration LONG_TIME = Duration.ofMinutes(5);

  @Test
  void refusesReadsBeyondItsPermitsAndReleasesEachOnce() {
    MissLimiter limiter = new MissLimiter(2, Duration.ZERO, LONG_TIME);
    MissLimiter.Permit first = limiter.acquirePermit().orElseThrow();
    assertThat(limiter.acquirePermit()).isPresent();
    assertThat(limiter.acquirePermit()).isEmpty();

    first.close();
    first.close();

    assertThat(limiter.acquirePermit()).isPresent();
    assertThat(limiter.acquirePermit()).isEmpty();
  }

  @Test
  void revokesThePermitOfAReadThatDoesNotEnd() {
    MissLimiter limiter = new MissLimiter(1, LONG_TIME, Duration.ofMillis(1));

    assertThat(limiter.acquirePermit()).isPresent();
    assertThat(limiter.acquirePermit()).isPresent();
  }
}
