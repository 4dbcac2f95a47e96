package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.CommitEndpoint;
import dev.lockstep.simulation.workload.Requests;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the epoch moves and when it stays, and what that does to leases, in simulated time. */
class FailoverTest extends OutageTestBase {
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(6);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsSoonAfterSequencerIsKilledOrFrozen(boolean isKilled) {
    world.cluster().enableConnectionResets();
    world.runScript(
        () -> {
          world.controller().sleep(Duration.ofSeconds(2));
          long epoch = world.observer().getEpoch();
          int writerIndex = world.findNode(false);
          SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
          if (isKilled) {
            sequencer.killProcess();
          } else {
            sequencer.pauseProcess(OBSERVATION_TIME);
          }

          assertThat(
                  world
                      .controller()
                      .waitFor(startCommit(writerIndex), Duration.ofMillis(isKilled ? 700 : 2000)))
              .isTrue();
          assertThat(world.history().countCommits()).isEqualTo(1);
          assertThat(world.observer().getEpoch()).isEqualTo(epoch + 1);
        });
  }

  /** Its outcomes would lack the commits whose intents its successor has deleted. */
  @Test
  void startsNoTermThatIsDeposedBeforeItListsTheIntents() {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          CompletableFuture<Scheduler> stalled = new CompletableFuture<>();
          CompletableFuture<Boolean> takeover = new CompletableFuture<>();
          listingFault =
              process -> {
                if (world.observer().getEpoch() == epoch + 1 && stalled.complete(process)) {
                  Thread starter = Thread.currentThread();
                  // Delays the heartbeats, which would end the term.
                  transactionFault =
                      caller -> {
                        if (caller.equals(process) && !Thread.currentThread().equals(starter)) {
                          caller.sleep(OBSERVATION_TIME);
                        }
                      };
                  var _ = process.getResult(takeover);
                }
              };
          world.cluster().getProcess(world.findNode(true)).killProcess();
          assertThat(
                  world.waitUntil(() -> world.observer().getEpoch() > epoch + 1, OBSERVATION_TIME))
              .isTrue();

          takeover.complete(true);

          int nodeIndex =
              IntStream.range(0, Cluster.NODE_COUNT)
                  .filter(index -> world.cluster().getProcess(index).equals(stalled.resultNow()))
                  .findFirst()
                  .orElseThrow();
          assertThat(
                  world.waitUntil(
                      () -> callNode(nodeIndex, node -> node.commits().isSequencer()),
                      TAKEOVER_TIMEOUT))
              .isFalse();
        });
  }

  @Test
  void replacesSequencerThatOtherNodesCannotReach() {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          int writerIndex = world.findNode(false);
          world.cluster().isolateNode(world.findNode(true));

          assertThat(world.controller().waitFor(startCommit(writerIndex), TAKEOVER_TIMEOUT))
              .isTrue();
          world.controller().sleep(OBSERVATION_TIME);

          assertThat(world.history().countCommits()).isEqualTo(1);
          assertThat(world.observer().getEpoch()).isEqualTo(epoch + 1);
        });
  }

  @Test
  void keepsSequencerThatOnlyOneStandbyCannotReach() {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          world.cluster().isolateNode(world.findNode(false));
          world.controller().sleep(OBSERVATION_TIME);

          assertThat(world.observer().getEpoch()).isEqualTo(epoch);
        });
  }

  @Test
  void replacesSequencerThatAloneHasLostTheStore() {
    world.runScript(
        () -> {
          SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
          storeFault =
              process -> {
                if (process.equals(sequencer)) {
                  failRequest(process);
                }
              };

          assertThat(
                  world.controller().waitFor(startCommit(world.findNode(false)), TAKEOVER_TIMEOUT))
              .isTrue();
          assertThat(world.history().countCommits()).isEqualTo(1);
        });
  }

  @Test
  void keepsEpochAndDiscardsClientAttemptDuringStoreOutage() {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          Attempt abandoned = openClientAttempt();
          int sequencerIndex = world.findNode(true);
          SimulatedProcess sequencer = world.cluster().getProcess(sequencerIndex);
          int writerIndex = world.findNode(false);
          // The outage starts with the sequencer's first request, so the writer has stored its
          // pack.
          storeFault =
              process -> {
                if (process.equals(sequencer)) {
                  storeFault = OutageTestBase::failRequest;
                  failRequest(process);
                }
              };
          var _ = startCommit(writerIndex);

          world.controller().sleep(Duration.ofSeconds(12));
          assertThat(world.observer().getOpenAttemptIds())
              .hasSize(1)
              .doesNotContain(abandoned.getId());
          world.controller().sleep(OBSERVATION_TIME);
          assertThat(world.observer().getEpoch()).isEqualTo(epoch);
          // The writer gave up after 20 s, so its attempt is overdue, and its client resends.
          assertThat(listOpenIntents(writerIndex)).isEmpty();
          storeFault = _ -> {};
          var _ = startCommit(writerIndex);
          assertThat(world.waitUntil(() -> world.history().countCommits() == 1, TAKEOVER_TIMEOUT))
              .isTrue();
        });
  }

  @Test
  void commitsWithoutResendAfterStoreOutageShorterThanTheWritersTimeout() {
    world.runScript(
        () -> {
          SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
          storeFault =
              process -> {
                if (process.equals(sequencer)) {
                  storeFault = OutageTestBase::failRequest;
                  failRequest(process);
                }
              };
          var _ = startCommit(world.findNode(false));
          world.controller().sleep(Duration.ofSeconds(15));
          assertThat(world.history().countCommits()).isZero();
          storeFault = _ -> {};

          assertThat(world.waitUntil(() -> world.history().countCommits() == 1, TAKEOVER_TIMEOUT))
              .isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsSubmittedAttemptOfDeadNodeDuringStoreOutage(boolean hasFailover) {
    world.runScript(
        () -> {
          int sequencerIndex = world.findNode(true);
          int writerIndex = world.findNode(false);
          int observerIndex = Cluster.NODE_COUNT - sequencerIndex - writerIndex;
          SimulatedProcess sequencer = world.cluster().getProcess(sequencerIndex);
          storeFault =
              process -> {
                if (process.equals(sequencer)) {
                  storeFault = OutageTestBase::failRequest;
                  failRequest(process);
                }
              };
          var _ = startCommit(writerIndex);
          world.controller().sleep(Duration.ofSeconds(2));
          assertThat(listOpenIntents(observerIndex)).hasSize(1);
          world.cluster().getProcess(writerIndex).killProcess();
          if (hasFailover) {
            sequencer.killProcess();
          }

          assertThat(
                  world.waitUntil(
                      () -> listOpenIntents(observerIndex).isEmpty(), Duration.ofSeconds(30)))
              .isTrue();
          // Its files stay, because a restore could still adopt the pack with its commit.
          assertThat(world.observer().getOpenAttemptIds()).hasSize(1);
          storeFault = _ -> {};
          assertThat(
                  world.waitUntil(
                      () -> world.observer().getOpenAttemptIds().isEmpty(), TAKEOVER_TIMEOUT))
              .isTrue();
          assertThat(world.history().countCommits()).isZero();
        });
  }

  @Test
  void replacesSequencerWhoseWritesAloneHang() {
    world.runScript(
        () -> {
          SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
          putFault =
              process -> {
                if (process.equals(sequencer)) {
                  failRequest(process);
                }
              };

          assertThat(
                  world
                      .controller()
                      .waitFor(startCommit(world.findNode(false)), Duration.ofSeconds(8)))
              .isTrue();
          assertThat(world.history().countCommits()).isEqualTo(1);
        });
  }

  @Test
  void keepsEpochWhileWritesOfAllNodesHang() {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          int sequencerIndex = world.findNode(true);
          SimulatedProcess sequencer = world.cluster().getProcess(sequencerIndex);
          putFault =
              process -> {
                if (process.equals(sequencer)) {
                  putFault = OutageTestBase::failRequest;
                  failRequest(process);
                }
              };
          var _ = startCommit(world.findNode(false));
          world.controller().sleep(Duration.ofSeconds(15));
          putFault = _ -> {};

          assertThat(world.waitUntil(() -> world.history().countCommits() == 1, TAKEOVER_TIMEOUT))
              .isTrue();
          assertThat(world.observer().getEpoch()).isEqualTo(epoch);
        });
  }

  @Test
  void retriesInteractiveAttemptOfDeadNodeWithinFiveSeconds() {
    world.runScript(
        () -> {
          int writerIndex = world.findNode(false);
          Function<Node, OpenResult> open =
              node -> node.getCommitter().openInteractiveAttempt("key");
          var _ = world.runOnNode(writerIndex, open);
          int sequencerIndex = world.findNode(true);
          world.cluster().getProcess(writerIndex).killProcess();
          long startNanos = world.controller().getNanos();

          assertThat(world.runOnNode(sequencerIndex, open)).isInstanceOf(OpenResult.Opened.class);
          assertThat(world.controller().getElapsedSince(startNanos))
              .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(5));
        });
  }

  @Test
  void keepsInteractiveAttemptOfLiveNodeWhileRetryWaits() {
    world.runScript(
        () -> {
          Function<Node, OpenResult> open =
              node -> node.getCommitter().openInteractiveAttempt("key");
          var opened = (OpenResult.Opened) world.runOnNode(0, open);

          assertThat(Requests.tryRequest(() -> world.runOnNode(1, open))).isFalse();
          assertThat(world.observer().getOpenAttemptIds())
              .containsExactly(opened.attempt().getId());
        });
  }

  @Test
  void expiresLeaseAfterOutageAlthoughOneClockIsBehind() {
    world.runScript(
        () -> {
          int standbyIndex = world.findNode(false);
          var _ = openClientAttempt();
          world.controller().sleep(Duration.ofSeconds(2));
          for (int index = 0; index < Cluster.NODE_COUNT; index++) {
            world
                .cluster()
                .getProcess(index)
                .pauseProcess(index == standbyIndex ? Duration.ofSeconds(25) : OBSERVATION_TIME);
          }
          world.cluster().getProcess(standbyIndex).shiftWallClock(Duration.ofHours(-1));
          world.controller().sleep(Duration.ofSeconds(28));

          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
        });
  }

  @Test
  void discardsAttemptOfDeadNodeDuringStoreOutage() {
    world.runScript(
        () -> {
          int writerIndex = world.findNode(false);
          var _ =
              callNode(
                  writerIndex, node -> node.getCommitter().openAttempt("key", new Fingerprint(1)));
          world.cluster().getProcess(writerIndex).killProcess();
          storeFault = OutageTestBase::failRequest;

          assertThat(
                  world.waitUntil(
                      () -> world.observer().getOpenAttemptIds().isEmpty(), Duration.ofSeconds(30)))
              .isTrue();
        });
  }

  @Test
  void finishesStartOnStoreThatIsSlowForAllNodes() {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          storeFault = process -> process.sleep(Duration.ofSeconds(14));
          int sequencerIndex = world.findNode(true);
          world.cluster().getProcess(sequencerIndex).pauseProcess(Duration.ofMinutes(9));
          List<Node> standbys =
              IntStream.range(0, Cluster.NODE_COUNT)
                  .filter(index -> index != sequencerIndex)
                  .mapToObj(index -> callNode(index, Function.identity()))
                  .toList();

          assertThat(
                  world.waitUntil(
                      () -> standbys.stream().anyMatch(node -> node.commits().isSequencer()),
                      Duration.ofMinutes(3)))
              .isTrue();
          assertThat(world.observer().getEpoch()).isEqualTo(epoch + 1);
        });
  }

  private List<Intent> listOpenIntents(int nodeIndex) {
    return callNode(nodeIndex, node -> node.commits().listIntents());
  }

  private CompletableFuture<Boolean> startCommit(int nodeIndex) {
    Node node = callNode(nodeIndex, Function.identity());
    CommitEndpoint endpoint = new CommitEndpoint(world.history(), node);
    Request request = new Request("key", List.of(0), 0, false);
    return node.scheduler()
        .startTask(() -> Requests.tryRequest(() -> endpoint.commitRequest(request)));
  }
}
