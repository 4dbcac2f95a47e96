package dev.lockstep.commit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.sequencer.failover.SlowTermPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the detectors of a whole cluster on a simulated clock. */
class SlownessDetectorTest {
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Host HEALTHY = new Host(1, 1, false);

  /** Each stall is exponentially distributed, with a mean of {@code stallMillis}. */
  private record Host(int networkMillis, int stallMillis, boolean isBusy) {}

  private final Random random = new Random(1);
  private List<SlownessDetector> detectors = List.of();
  private long nanos;

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 100})
  void findsOnlyTheSlowHostAndItsRecovery(int hostCount) {
    for (Host slow : List.of(new Host(80, 1, true), new Host(1, 100, false))) {
      startCluster(hostCount);

      assertThat(runCluster(7, index -> index == 0 ? slow : HEALTHY)).containsExactly(0);
      assertThat(runCluster(120, index -> index == 0 ? slow : HEALTHY)).containsExactly(0);

      runCluster(15, _ -> HEALTHY);
      assertThat(runCluster(60, _ -> HEALTHY)).isEmpty();
    }
  }

  @Test
  void findsOnlyTheHostsOfASlowZone() {
    startCluster(30);

    assertThat(runCluster(120, index -> index < 10 ? new Host(200, 1, false) : HEALTHY))
        .containsExactlyElementsOf(IntStream.range(0, 10).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 100})
  void findsNoHostIfAllAreSlow(int hostCount) {
    for (Host slow :
        List.of(new Host(200, 1, false), new Host(1, 100, false), new Host(1, 20, false))) {
      startCluster(hostCount);

      assertThat(runCluster(600, _ -> slow)).isEmpty();
    }
  }

  @Test
  void doesNotCountTheStallsOfABusyHost() {
    startCluster(9);

    assertThat(runCluster(600, index -> index == 0 ? new Host(1, 100, true) : HEALTHY)).isEmpty();
  }

  @Test
  void cannotTellWhichOfTwoHostsIsSlow() {
    startCluster(2);

    assertThat(runCluster(60, index -> index == 0 ? new Host(1, 200, false) : HEALTHY)).isEmpty();
  }

  @Test
  void keepsATermForTwoMinutesIfItsStartHasMadeTheNodeSlow() {
    SlowTermPolicy early = new SlowTermPolicy(() -> nanos, /* wasSlowBefore= */ false);
    SlowTermPolicy late = new SlowTermPolicy(() -> nanos, /* wasSlowBefore= */ false);
    nanos += Duration.ofSeconds(5).toNanos();
    assertThat(early.shouldResign(true)).isFalse();
    assertThat(late.shouldResign(false)).isFalse();

    nanos += Duration.ofSeconds(10).toNanos();
    assertThat(early.shouldResign(true)).isFalse();
    assertThat(late.shouldResign(true)).isTrue();

    nanos += Duration.ofMinutes(2).toNanos();
    assertThat(early.shouldResign(true)).isTrue();
  }

  private void startCluster(int hostCount) {
    detectors = Stream.generate(() -> new SlownessDetector(() -> nanos)).limit(hostCount).toList();
    assertThat(runCluster(10, _ -> HEALTHY)).isEmpty();
  }

  /** Returns the indexes of the hosts that were slow at any time. */
  private Set<Integer> runCluster(int seconds, IntFunction<Host> hosts) {
    Set<Integer> slowIndexes = new TreeSet<>();
    for (int tick = 0; tick < Duration.ofSeconds(seconds).dividedBy(TICK); tick++) {
      nanos += TICK.toNanos();
      for (int index = 0; index < detectors.size(); index++) {
        int peerIndex = (index + 1 + random.nextInt(detectors.size() - 1)) % detectors.size();
        Host host = hosts.apply(index);
        Host peer = hosts.apply(peerIndex);
        SlownessDetector detector = detectors.get(index);
        detector.recordProbe(
            "host-" + peerIndex,
            Duration.ofMillis(host.networkMillis + peer.networkMillis)
                .plus(drawStall(host))
                .plus(drawStall(peer)),
            detectors.get(peerIndex).getDelay());
        detector.recordTick(drawStall(host), host.isBusy);
        if (detector.isSlow()) {
          slowIndexes.add(index);
        }
      }
    }
    return slowIndexes;
  }

  private Duration drawStall(Host host) {
    return Duration.ofNanos((long) (1e6 * host.stallMillis * random.nextExponential()));
  }
}
