package dev.lockstep.maintenance.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ExpiryClockTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  private final ExpiryClock clock = new ExpiryClock();

  @Test
  void followsAJumpOfWallTimeOnlyAtTheDriftRate() {
    Instant jumped = START.plus(Duration.ofDays(365));

    assertThat(clock.advanceTime(START, 0)).isEqualTo(START);
    assertThat(clock.advanceTime(jumped, MINUTE_NANOS)).isEqualTo(START.plusMillis(60_060));
    assertThat(clock.advanceTime(jumped, 2 * MINUTE_NANOS)).isEqualTo(START.plusMillis(120_120));
  }

  @Test
  void neverPassesWallTimeAndCatchesUpAfterAPause() {
    assertThat(clock.advanceTime(START, 0)).isEqualTo(START);
    assertThat(clock.advanceTime(START, 9 * MINUTE_NANOS)).isEqualTo(START);
    assertThat(clock.advanceTime(START.plusSeconds(600), 10 * MINUTE_NANOS))
        .isEqualTo(START.plusSeconds(600));
  }
}
