package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.Requests;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the time without a sequencer counts toward leases, in simulated time. */
class LeaseDowntimeTest extends OutageTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 9})
  void expiresLeaseAfter10To15SecondsDespiteFailover(int failoverDelaySeconds) {
    world.runScript(
        () -> {
          SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
          var _ = openClientAttempt();
          long startNanos = world.controller().getNanos();
          world.controller().sleep(Duration.ofSeconds(failoverDelaySeconds));
          sequencer.pauseProcess(OBSERVATION_TIME);

          assertThat(
                  world.waitUntil(
                      () -> world.observer().getOpenAttemptIds().isEmpty(), OBSERVATION_TIME))
              .isTrue();
          assertThat(world.controller().getElapsedSince(startNanos))
              .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(15));
        });
  }

  @Test
  void letsLiveClientRenewAfterOutageLongerThanLease() {
    world.runScript(
        () -> {
          Attempt attempt = openClientAttempt();
          Deadline deadline = stopSequencers(Duration.ofSeconds(11));
          world.controller().sleep(Duration.ofSeconds(5));

          assertThat(world.observer().getOpenAttemptIds()).containsExactly(attempt.getId());
          world.controller().sleep(Duration.ofSeconds(3));
          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
          assertAllNodesAnswer(deadline);
        });
  }

  @Test
  void resolvesIntentBeforeFirstRequestAfterLongOutage() {
    world.runScript(
        () -> {
          var _ = openClientAttempt();
          Deadline deadline = stopSequencers(OBSERVATION_TIME);

          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
          assertAllNodesAnswer(deadline);
        });
  }

  @Test
  void resolvesIntentBeforeFirstRequestAfterCatalogOutage() {
    world.runScript(
        () -> {
          var _ = openClientAttempt();
          isCatalogDown = true;
          world.controller().sleep(OBSERVATION_TIME);
          isCatalogDown = false;

          KeyState state = callNode(0, node -> node.getCommitter().findOutcome("client"));

          assertThat(state).isInstanceOf(KeyState.Absent.class);
          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
        });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/intent-outlives-catalog-outage.md",
      withExceptions = AssertionError.class)
  void resolvesIntentWithin30SecondsDuringCatalogOutage() {
    world.runScript(
        () -> {
          var _ = openClientAttempt();
          isCatalogDown = true;
          world.controller().sleep(Duration.ofSeconds(30));

          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
        });
  }

  @Test
  void answersNoRequestAboutOverdueIntentDuringCatalogOutage() {
    world.runScript(
        () -> {
          Attempt attempt = openClientAttempt();
          isCatalogDown = true;
          world.controller().sleep(Duration.ofSeconds(30));
          List<Consumer<Committer>> requests =
              List.of(
                  committer -> committer.findOutcome("client"),
                  committer -> committer.openClientAttempt("client"),
                  committer -> committer.renewAttempt("client", attempt.getId()),
                  committer -> committer.abandonAttempt("client", attempt.getId()));

          for (int nodeIndex = 0; nodeIndex < Cluster.NODE_COUNT; nodeIndex++) {
            for (Consumer<Committer> request : requests) {
              assertThat(
                      world.<Boolean>runOnNode(
                          nodeIndex,
                          node -> Requests.tryRequest(() -> request.accept(node.getCommitter()))))
                  .isFalse();
            }
          }
        });
  }

  /** The surviving clocks are those of the nodes, of the witnesses, or none. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void resolvesIntentBeforeFirstRequestAlthoughAllWallClocksAreBehind(
      boolean restartsNodes, boolean restartsWitnesses) {
    world.runScript(
        () -> {
          shiftWallClocks(Duration.ofHours(1));
          var _ = openClientAttempt();
          world.controller().sleep(Duration.ofSeconds(2));

          isCatalogDown = true;
          shiftWallClocks(Duration.ofHours(-1));
          for (int index = 0; index < Cluster.NODE_COUNT; index++) {
            if (restartsNodes) {
              world.cluster().getProcess(index).killProcess();
            }
            if (restartsWitnesses) {
              world.witnesses().getProcess(index).killProcess();
            }
          }
          world.controller().sleep(OBSERVATION_TIME);
          isCatalogDown = false;

          assertThat(world.waitUntil(() -> answersLookup(0), OBSERVATION_TIME)).isTrue();
          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
        });
  }

  @Test
  void keepsLeaseAcrossFailoverAlthoughAllWallClocksJumpAhead() {
    world.runScript(
        () -> {
          Attempt attempt = openClientAttempt();
          world.controller().sleep(Duration.ofSeconds(2));
          long epoch = world.observer().getEpoch();

          isCatalogDown = true;
          for (int index = 0; index < Cluster.NODE_COUNT; index++) {
            world.witnesses().getProcess(index).killProcess();
          }
          shiftWallClocks(Duration.ofHours(1));
          isCatalogDown = false;

          assertThat(world.waitUntil(() -> answersLookup(0), OBSERVATION_TIME)).isTrue();
          assertThat(world.observer().getEpoch()).isGreaterThan(epoch);
          assertThat(world.observer().getOpenAttemptIds()).containsExactly(attempt.getId());
        });
  }

  /** Returns once the nodes have had time to exchange their new readings. */
  private void shiftWallClocks(Duration offset) {
    for (int index = 0; index < Cluster.NODE_COUNT; index++) {
      world.cluster().getProcess(index).shiftWallClock(offset);
    }
    world.controller().sleep(Duration.ofSeconds(5));
  }

  /** Returns, as soon as a sequencer accepts requests again, the deadline for the other nodes. */
  private Deadline stopSequencers(Duration duration) {
    storeFault = OutageTestBase::failRequest;
    for (int index = 0; index < Cluster.NODE_COUNT; index++) {
      world.cluster().getProcess(index).killProcess();
    }
    world.controller().sleep(duration);
    storeFault = _ -> {};
    Deadline deadline = Deadline.createAfter(world.controller(), OBSERVATION_TIME);
    // Any node may be the first to restart.
    assertThat(
            world.waitUntil(
                () -> IntStream.range(0, Cluster.NODE_COUNT).anyMatch(this::answersLookup),
                OBSERVATION_TIME))
        .isTrue();
    return deadline;
  }

  private void assertAllNodesAnswer(Deadline deadline) {
    assertThat(
            world.waitUntil(
                () -> IntStream.range(0, Cluster.NODE_COUNT).allMatch(this::answersLookup),
                OBSERVATION_TIME))
        .isTrue();
    assertThat(deadline.hasPassed()).isFalse();
  }

  private boolean answersLookup(int nodeIndex) {
    return Requests.tryRequest(
        () -> callNode(nodeIndex, node -> node.getCommitter().findOutcome("other")));
  }
}
