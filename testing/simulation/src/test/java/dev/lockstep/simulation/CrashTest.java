package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.Outcome.Committed;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.CommitEndpoint;
import dev.lockstep.simulation.workload.Maintainer;
import dev.lockstep.simulation.workload.Requests;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes and pauses at chosen steps of one commit, in simulated time. */
class CrashTest {
  /** The last step that the commit has completed. */
  enum Step {
    INTENT_CREATED,
    FILE_UPLOADED,
    ATTEMPT_RESUMED,
    DATA_PACK_STORED,
    METADATA_PACK_STORED,
    ROOT_SWAPPED;

    boolean isComplete() {
      return compareTo(DATA_PACK_STORED) >= 0;
    }
  }

  private static final Request REQUEST = new Request("key", List.of(0, 1, 2), 0, false);
  private static final Outcome FIRST_COMMIT = new Committed(Cluster.SCHEMA_VERSION + 1);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FAILOVER_PAUSE = Duration.ofMillis(2500);
  private static final Duration LONG_PAUSE = Duration.ofSeconds(40);

  private final World world = World.createWorld(1, new SwapObserver());
  private final CompletableFuture<Boolean> faultInjected = new CompletableFuture<>();

  private Step faultStep;
  private Runnable fault;

  static Stream<Arguments> listCrashes() {
    return Stream.of(Step.values())
        .flatMap(
            step ->
                Stream.of(
                    Arguments.of(step, false, false),
                    Arguments.of(step, false, true),
                    Arguments.of(step, true, false),
                    Arguments.of(step, true, true)));
  }

  @ParameterizedTest(name = "after {0}, client upload: {1}, sequencer dies too: {2}")
  @MethodSource("listCrashes")
  void resolvesCrashedWriterWithin30Seconds(Step step, boolean isUpload, boolean killsSequencer) {
    world.runScript(
        () -> {
          SimulatedProcess sequencer = getProcess(findNode(true));
          int writerIndex = findNode(false);
          var _ =
              startCommit(
                  writerIndex,
                  isUpload,
                  step,
                  () -> {
                    getProcess(writerIndex).killProcess();
                    if (killsSequencer) {
                      sequencer.killProcess();
                    }
                  });

          assertResolved(step.isComplete());
          assertRetriesCommitOnce();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"ATTEMPT_RESUMED", "DATA_PACK_STORED"})
  void tellsPausedWriterWhatRecoveryDecided(Step step) {
    world.runScript(
        () -> {
          int writerIndex = findNode(false);
          CompletableFuture<Outcome> result =
              startCommit(
                  writerIndex, false, step, () -> getProcess(writerIndex).pauseProcess(LONG_PAUSE));
          assertResolved(step.isComplete());

          if (step.isComplete()) {
            assertThat(world.controller().getResult(result)).isEqualTo(FIRST_COMMIT);
          } else {
            LockstepException error =
                catchThrowableOfType(
                    LockstepException.class, () -> world.controller().getResult(result));
            assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            world.controller().sleep(RECOVERY_TIMEOUT);
            assertThat(world.history().countCommits()).isZero();
          }
          assertRetriesCommitOnce();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"METADATA_PACK_STORED", "ROOT_SWAPPED"})
  void fencesPausedSequencerAndResumesWithin5Seconds(Step step) {
    world.runScript(
        () -> {
          int sequencerIndex = findNode(true);
          int writerIndex = findNode(false);
          CompletableFuture<Outcome> result =
              startCommit(
                  writerIndex,
                  false,
                  step,
                  () -> getProcess(sequencerIndex).pauseProcess(LONG_PAUSE));

          assertThat(world.controller().waitFor(result, Duration.ofSeconds(5))).isTrue();
          assertThat(result).isCompletedWithValue(FIRST_COMMIT);
          Outcome later = commitRequest(writerIndex, new Request("later", List.of(0), 0, false));
          world.controller().sleep(LONG_PAUSE);

          assertThat(later).isEqualTo(new Committed(world.history().getLatestVersion()));
          assertThat(findNode(true)).isNotEqualTo(sequencerIndex);
          assertThat(commitRequest(sequencerIndex, REQUEST)).isEqualTo(FIRST_COMMIT);
        });
  }

  @Test
  void keepsAttemptOfSlowLiveWriterOpenAcrossFailover() {
    world.runScript(
        () -> {
          SimulatedProcess sequencer = getProcess(findNode(true));
          int writerIndex = findNode(false);
          CompletableFuture<Outcome> result =
              startCommit(
                  writerIndex,
                  false,
                  Step.FILE_UPLOADED,
                  () -> {
                    sequencer.killProcess();
                    getProcess(writerIndex).sleep(Duration.ofMinutes(3));
                  });

          assertThat(world.controller().getResult(result)).isEqualTo(FIRST_COMMIT);
        });
  }

  @Test
  void discardsAttemptOfLiveNodeAfterClientDisconnects() {
    world.runScript(
        () -> {
          var _ = openOrphanedAttempt();

          assertResolved(false);
        });
  }

  @Test
  void keepsOrphanedAttemptOpenWhileRetryWaitsForIt() {
    world.runScript(
        () -> {
          Attempt attempt = openOrphanedAttempt();
          Committer committer = callNode(1, Node::getCommitter);
          Runnable retry = () -> committer.openAttempt(REQUEST.key(), REQUEST.getFingerprint());
          Supplier<Boolean> retries =
              () -> IntStream.range(0, 4).anyMatch(_ -> Requests.tryRequest(retry));

          assertThat(world.controller().getResult(getProcess(1).startTask(retries))).isFalse();
          assertThat(world.observer().getOpenAttemptIds()).containsExactly(attempt.getId());
          assertResolved(false);
        });
  }

  @Test
  void opensNoAttemptForDisconnectedClient() {
    world.runScript(
        () -> {
          assertThat(Requests.tryRequest(() -> openAttempt(() -> false))).isFalse();
          assertThat(world.observer().getOpenAttemptIds()).isEmpty();
        });
  }

  @Test
  void resolvesAttemptOfDeadNodeBeforeItsLeaseEndsForWaitingRetry() {
    world.runScript(
        () -> {
          int sequencerIndex = findNode(true);
          int writerIndex = findNode(false);
          var _ =
              startCommit(
                  writerIndex,
                  false,
                  Step.FILE_UPLOADED,
                  () -> getProcess(writerIndex).killProcess());
          long startNanos = world.controller().getNanos();

          assertThat(commitRequest(sequencerIndex, REQUEST)).isEqualTo(FIRST_COMMIT);
          assertThat(world.controller().getElapsedSince(startNanos))
              .isLessThan(Duration.ofSeconds(5));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 9, 11})
  void resolvesDeadWriterWithin30SecondsDuringRepeatedFailovers(int failoverIntervalSeconds) {
    world.runScript(
        () -> {
          int writerIndex = findNode(false);
          var _ =
              startCommit(
                  writerIndex,
                  false,
                  Step.DATA_PACK_STORED,
                  () -> getProcess(writerIndex).killProcess());
          startFailovers(Duration.ofSeconds(failoverIntervalSeconds));

          assertResolved(true);
        });
  }

  @Test
  void keepsRenewedAttemptOpenDuringRepeatedFailovers() {
    world.runScript(
        () -> {
          Attempt attempt =
              getAttempt(callNode(0, node -> node.getCommitter().openClientAttempt("key")));
          startFailovers(Duration.ofSeconds(4));

          while (world.observer().getEpoch() < 20) {
            world.controller().sleep(Duration.ofSeconds(2));
            Requests.tryRequest(
                () ->
                    callNode(
                        world.cluster().chooseNode(),
                        node -> node.getCommitter().renewAttempt("key", attempt.getId())));
          }

          assertThat(world.observer().getOpenAttemptIds()).containsExactly(attempt.getId());
        });
  }

  /** The client times out after 6 s, and the attempt whose response it lost expires after 10 s. */
  @Test
  void opensAttemptForRetryingClientAfterLostResponse() {
    world.runScript(
        () -> {
          Runnable opening =
              () -> callNode(0, node -> node.getCommitter().openClientAttempt("key"));
          opening.run();

          assertThat(world.waitUntil(() -> Requests.tryRequest(opening), RECOVERY_TIMEOUT))
              .isTrue();
        });
  }

  @Test
  void keepsVersionOfReadThatOutlastsRetentionPeriod() {
    world.runScript(
        () -> {
          world.cluster().setStartListener(node -> new Maintainer(node).startJobs(() -> true));
          var _ = commitRequest(0, REQUEST);
          SnapshotLease lease =
              callNode(1, node -> node.snapshots().openSnapshot(new VersionSelector.Latest()));

          for (int index = 0; index < 10; index++) {
            var _ = commitRequest(0, new Request("later" + index, List.of(0, 1, 2), 0, false));
            world.controller().sleep(Node.RETENTION.period());
            world.store().protectVersion(lease.getSnapshot().getVersion(), world.loop().getNanos());
          }

          assertThat(world.store().getDeletionCount()).isPositive();
        });
  }

  @Test
  void handsOverWithoutWaitingForHeartbeatTimeout() {
    world.runScript(
        () -> {
          int sequencerIndex = findNode(true);
          int writerIndex = findNode(false);
          callNode(
              sequencerIndex,
              node -> {
                node.commits().close();
                return true;
              });
          long startNanos = world.controller().getNanos();

          assertThat(commitRequest(writerIndex, REQUEST)).isEqualTo(FIRST_COMMIT);
          assertThat(world.controller().getElapsedSince(startNanos))
              .isLessThan(Duration.ofMillis(1500));
        });
  }

  private Attempt openOrphanedAttempt() {
    AtomicBoolean isOpen = new AtomicBoolean(true);
    Attempt attempt = openAttempt(isOpen::get);
    isOpen.set(false);
    return attempt;
  }

  private Attempt openAttempt(ClientConnection connection) {
    return getAttempt(
        callNode(
            0,
            node ->
                node.getCommitter()
                    .openAttempt(REQUEST.key(), REQUEST.getFingerprint(), "", connection)));
  }

  /** Starts the commit on a node, and blocks until {@code newFault} has run after {@code step}. */
  private CompletableFuture<Outcome> startCommit(
      int nodeIndex, boolean isUpload, Step step, Runnable newFault) {
    Node node = callNode(nodeIndex, Function.identity());
    faultStep = step;
    fault = newFault;
    CompletableFuture<Outcome> result = node.scheduler().startTask(() -> runSteps(node, isUpload));
    world.controller().getResult(faultInjected);
    return result;
  }

  /** Pauses whichever node is the sequencer once per {@code interval}, until it is deposed. */
  private void startFailovers(Duration interval) {
    world
        .controller()
        .execute(
            () -> {
              while (true) {
                world.controller().sleep(interval);
                getProcess(findNode(true)).pauseProcess(FAILOVER_PAUSE);
              }
            });
  }

  private Outcome runSteps(Node node, boolean isUpload) {
    Attempt opened =
        getAttempt(
            isUpload
                ? node.getCommitter().openClientAttempt(REQUEST.key())
                : node.getCommitter().openAttempt(REQUEST.key(), REQUEST.getFingerprint()));
    world.history().recordAttempt(opened.getId(), REQUEST, 0);
    finishStep(Step.INTENT_CREATED, node.scheduler());
    DataPack upload =
        new DataPack(opened.getStagingPrefix().generatePackKey(node.scheduler().getRandom()));
    EntryContent file = Tables.addFile(upload, List.of(REQUEST.createRow(opened.getId())));
    node.store().putIfAbsent(upload.getObjectKey(), upload.finish(ByteString.EMPTY));
    finishStep(Step.FILE_UPLOADED, node.scheduler());
    Attempt attempt =
        isUpload
            ? getAttempt(
                node.getCommitter()
                    .resumeAttempt(
                        REQUEST.key(),
                        opened.getId(),
                        REQUEST.getFingerprint(),
                        ClientConnection.ALWAYS_OPEN))
            : opened;
    finishStep(Step.ATTEMPT_RESUMED, node.scheduler());
    ChangeSet changeSet =
        node.writeDataPack(attempt, _ -> Tables.createChangeSet(REQUEST, file, 0));
    finishStep(Step.DATA_PACK_STORED, node.scheduler());
    return node.getCommitter().submit(attempt, changeSet, node.checker());
  }

  private void finishStep(Step step, Scheduler scheduler) {
    if (step == faultStep && faultInjected.complete(true)) {
      fault.run();
      // A kill or a pause takes effect at the next wait.
      scheduler.sleep(Duration.ZERO);
    }
  }

  private void assertResolved(boolean isCommitExpected) {
    assertThat(
            world.waitUntil(() -> world.observer().getOpenAttemptIds().isEmpty(), RECOVERY_TIMEOUT))
        .isTrue();
    assertThat(world.history().countCommits()).isEqualTo(isCommitExpected ? 1 : 0);
  }

  private void assertRetriesCommitOnce() {
    world.controller().sleep(RECOVERY_TIMEOUT);
    for (int nodeIndex = 0; nodeIndex < Cluster.NODE_COUNT; nodeIndex++) {
      assertThat(commitRequest(nodeIndex, REQUEST)).isEqualTo(FIRST_COMMIT);
      KeyState state = callNode(nodeIndex, node -> node.getCommitter().findOutcome(REQUEST.key()));
      assertThat(state).isEqualTo(new KeyState.Finished(FIRST_COMMIT));
    }
    assertThat(world.history().countCommits()).isEqualTo(1);
  }

  private Outcome commitRequest(int nodeIndex, Request request) {
    return callNode(
        nodeIndex, node -> new CommitEndpoint(world.history(), node).commitRequest(request));
  }

  private int findNode(boolean isSequencer) {
    return IntStream.range(0, Cluster.NODE_COUNT)
        .filter(index -> getProcess(index).isAlive())
        .filter(index -> callNode(index, node -> node.commits().isSequencer() == isSequencer))
        .findFirst()
        .orElseThrow();
  }

  private <T> T callNode(int nodeIndex, Function<Node, T> handler) {
    return world.cluster().sendRequest(world.controller(), nodeIndex, handler);
  }

  private SimulatedProcess getProcess(int nodeIndex) {
    return world.cluster().getProcess(nodeIndex);
  }

  private static Attempt getAttempt(OpenResult result) {
    return ((OpenResult.Opened) result).attempt();
  }

  /** Reports the two steps that happen on the sequencer. */
  private final class SwapObserver implements NodeAdapter {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          if (!isRootSwap(operations)) {
            return super.transact(operations);
          }
          finishStep(Step.METADATA_PACK_STORED, scheduler);
          TransactionResult result = super.transact(operations);
          finishStep(Step.ROOT_SWAPPED, scheduler);
          return result;
        }
      };
    }
  }
}
