package dev.lockstep.commit.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.commit.proto.CommitProtos.ClockReading;
import dev.lockstep.format.schema.Timestamps;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterClockTest {
  @ParameterizedTest
  @CsvSource({"-2, -2", "2, 0", "-2 -2, -2", "2 0, 0", "-2 0, 0", "2 2, 2"})
  void followsTheMajorityAndNeverOneClockThatIsAhead(String peerOffsetHours, long expectedHours) {
    ClusterClock clock = new ClusterClock("self", SystemScheduler.INSTANCE);
    int peerIndex = 0;
    for (String hours : peerOffsetHours.split(" ", -1)) {
      Instant time = Instant.now().plus(Duration.ofHours(Long.parseLong(hours)));
      clock.recordReading(
          ClockReading.newBuilder()
              .setNodeName("peer-" + peerIndex++)
              .setWallTimeMicros(Timestamps.toMicros(time))
              .build());
    }

    assertThat(clock.getTime())
        .isCloseTo(
            Instant.now().plus(Duration.ofHours(expectedHours)), within(Duration.ofMinutes(10)));
  }
}
