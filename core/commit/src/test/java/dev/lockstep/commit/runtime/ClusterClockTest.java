package dev.lockstep.commit.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.commit.proto.CommitProtos.ClockReading;
import dev.lockstep.format.schema.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterClockTest {
  @ParameterizedTest
  @CsvSource({"-2, -2", "2, 0", "-2 -2, -2", "2 0, 0", "-2 0, 0", "2 2, 2"})
  void followsTheMajorityAndNeverOneClockThatIsAhead(String peerOffsetHours, long expectedHours) {
    ClusterClock clock =
        new ClusterClock("self", SystemScheduler.INSTANCE, Optional::empty, Optional::empty);
    int peerIndex = 0;
    for (String hours : peerOffsetHours.split(" ", -1)) {
      Instant time = Instant.now().plus(Duration.ofHours(Long.parseLong(hours)));
      clock.recordRequestReading(createReading(clock, "peer-" + peerIndex++, time));
    }

    assertThat(clock.getTime())
        .isCloseTo(
            Instant.now().plus(Duration.ofHours(expectedHours)), within(Duration.ofMinutes(10)));
  }

  @Test
  void tellsOnlyCallersBeyondItsMedianThatTheyAreIgnored() {
    ClusterClock clock =
        new ClusterClock("self", SystemScheduler.INSTANCE, Optional::empty, Optional::empty);
    List<String> names = IntStream.range(0, 100).mapToObj(index -> "peer-" + index).toList();
    names.forEach(name -> clock.recordRequestReading(createReading(clock, name, Instant.now())));

    assertThat(names)
        .filteredOn(name -> !clock.createResponseReading(name).getIgnoresCaller())
        .isEqualTo(names.subList(0, 8));
  }

  @Test
  void countsOnlyPeersWithAnotherBootIdAsRemote() {
    ClusterClock sequencer =
        new ClusterClock("self", SystemScheduler.INSTANCE, Optional::empty, Optional::empty);
    ClusterClock caller =
        new ClusterClock("self", SystemScheduler.INSTANCE, Optional::empty, Optional::empty);
    ClockReading local = createReading(sequencer, "peer", Instant.now());
    assertThat(local.getBootId()).isEqualTo(SystemScheduler.INSTANCE.findBootId().orElse(""));

    for (String bootId : List.of(local.getBootId(), "", "remote")) {
      ClockReading reading = local.toBuilder().setBootId(bootId).build();
      sequencer.recordRequestReading(reading);
      caller.recordResponseReading(reading, System.nanoTime() + Duration.ofMinutes(1).toNanos());

      assertThat(sequencer.hasRemotePeer()).isEqualTo(bootId.equals("remote"));
      assertThat(caller.hasRemotePeer()).isEqualTo(bootId.equals("remote"));
    }
  }

  @Test
  void isNotSetBackByLateRequestOrResponse() {
    ClusterClock clock =
        new ClusterClock("self", SystemScheduler.INSTANCE, Optional::empty, Optional::empty);
    long hourAgoNanos = System.nanoTime() - Duration.ofHours(1).toNanos();
    Instant now = Instant.now();

    clock.recordResponseReading(
        createReading(clock, "first", now.minusSeconds(3600)), hourAgoNanos);
    ClockReading request = createReading(clock, "second", Instant.now().minusSeconds(200));
    clock.recordRequestReading(
        request.toBuilder()
            .setSequencerNanos(request.getSequencerNanos() - Duration.ofSeconds(200).toNanos())
            .build());

    assertThat(clock.getTime()).isAfter(now.minusSeconds(100));
  }

  @Test
  void reportsDisputeOfTwoClocksThatNeverAgreed() {
    ClusterClock clock =
        new ClusterClock("self", SystemScheduler.INSTANCE, Optional::empty, Optional::empty);
    assertThat(clock.isDisputed()).isFalse();

    clock.recordRequestReading(createReading(clock, "peer", Instant.now().minusSeconds(3600)));

    assertThat(clock.isDisputed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "-1, -1", "1, 0", "1, 1"})
  void followsStoreIfOnlyPeerHasDisagreedFromItsStart(long peerOffsetHours, long storeOffsetHours) {
    Duration storeOffset = Duration.ofHours(storeOffsetHours);
    ClusterClock clock =
        new ClusterClock(
            "self",
            SystemScheduler.INSTANCE,
            () -> Optional.of(Instant.now().plus(storeOffset)),
            Optional::empty);

    clock.recordRequestReading(
        createReading(clock, "peer", Instant.now().plus(Duration.ofHours(peerOffsetHours))));

    assertThat(clock.getTime())
        .isCloseTo(Instant.now().plus(storeOffset), within(Duration.ofSeconds(100)));
  }

  @ParameterizedTest
  @CsvSource({
    "-1, -1, -1",
    "1, 1, 1",
    "-1, 0, 0",
    "1, 0, 0",
    "0, -1, 0",
    "0, 1, 0",
    "-1, , 0",
    ", -1, 0"
  })
  void followsStoreAndCatalogTogetherWhileNoNodeReports(
      @Nullable Long storeOffsetHours, @Nullable Long catalogOffsetHours, long expectedHours) {
    ClusterClock clock =
        new ClusterClock(
            "self",
            SystemScheduler.INSTANCE,
            createServerTime(storeOffsetHours),
            createServerTime(catalogOffsetHours));

    assertThat(clock.getTime())
        .isCloseTo(
            Instant.now().plus(Duration.ofHours(expectedHours)), within(Duration.ofMinutes(10)));
  }

  /** Processes on one machine share its wrong clock, and outvote the rest. */
  @ParameterizedTest
  @CsvSource({"-1, 0, 0, true", "0, -1, 0, true", "0, 0, -1, true", "0, 0, -1, false"})
  void keepsEarliestTimeAtTheOnlyClockThatIsNotAhead(
      long storeOffsetHours, long catalogOffsetHours, long peerOffsetHours, boolean isSequencer) {
    ClusterClock clock =
        new ClusterClock(
            "self",
            SystemScheduler.INSTANCE,
            createServerTime(storeOffsetHours),
            createServerTime(catalogOffsetHours));
    Instant now = Instant.now();
    ClockReading reading =
        createReading(clock, "peer", now.plus(Duration.ofHours(peerOffsetHours)));
    if (isSequencer) {
      clock.recordRequestReading(reading);
    } else {
      // A send time in the future keeps the round trip short on a loaded machine.
      clock.recordResponseReading(
          reading.toBuilder().setAgreedTimeMicros(Timestamps.toMicros(now)).build(),
          System.nanoTime() + Duration.ofMinutes(1).toNanos());
    }

    assertThat(clock.getTime()).isCloseTo(now, within(Duration.ofMinutes(10)));
    assertThat(clock.getEarliestTime())
        .isCloseTo(now.minus(Duration.ofHours(1)), within(Duration.ofMinutes(10)));
  }

  private static Supplier<Optional<Instant>> createServerTime(@Nullable Long offsetHours) {
    return () ->
        Optional.ofNullable(offsetHours).map(hours -> Instant.now().plus(Duration.ofHours(hours)));
  }

  /** Returns what a node reports whose wall clock shows {@code time} now. */
  private static ClockReading createReading(ClusterClock receiver, String nodeName, Instant time) {
    return receiver.createResponseReading("").toBuilder()
        .setNodeName(nodeName)
        .setWallTimeMicros(Timestamps.toMicros(time))
        .clearAgreedTimeMicros()
        .build();
  }
}
