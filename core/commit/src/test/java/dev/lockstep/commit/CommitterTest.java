package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendAfterRead;
import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.getFingerprint;
import static dev.lockstep.commit.testing.TestCommits.getTarget;
import static dev.lockstep.commit.testing.TestCommits.openAttempt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.Outcome.Committed;
import dev.lockstep.commit.outcome.Outcome.Refused;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.storage.RequestType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitterTest {
  private final TestCluster cluster = new TestCluster();
  private final TestCommits commits = new TestCommits(cluster.getStore());

  private CommitService first;
  private CommitService second;

  @BeforeEach
  void startNodes() {
    first = cluster.startNode("first");
    assertThat(commits.commitChanges(first, "schema", createTables(3))).isEqualTo(new Committed(1));
    second = cluster.startNode("second");
  }

  @AfterEach
  void stopNodes() {
    cluster.close();
  }

  @Test
  void givesConcurrentCommitsConsecutiveVersions() {
    List<Outcome> outcomes =
        Futures.mapConcurrently(
            IntStream.range(0, 300).boxed().toList(),
            index -> commits.commitChanges(getNode(index), "key" + index, appendFiles(0, 1)),
            Futures.VIRTUAL_THREADS);

    assertThat(outcomes)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(2, 302).mapToObj(Committed::new).toList());
    assertThat(List.of(countFiles(0), countFiles(1), countFiles(2))).containsExactly(300, 300, 0);
    assertThat(second.getHeadTracker().readLatest().version()).isEqualTo(301);
    assertThat(first.listIntents()).isEmpty();
  }

  @Test
  void commitsOneKeySentToTwoNodesOnce() {
    for (int round = 0; round < 30; round++) {
      String key = "key" + round;
      List<Outcome> outcomes =
          Futures.mapConcurrently(
              List.of(first, second, first, second),
              node -> commits.commitChanges(node, key, appendFiles(0)),
              Futures.VIRTUAL_THREADS);

      assertThat(outcomes).containsOnly(new Committed(round + 2));
    }
    assertThat(countFiles(0)).isEqualTo(30);
  }

  @Test
  void replaysOutcomesAfterEveryNodeIsReplaced() {
    commits.commitChanges(second, "append", appendFiles(0));
    Outcome refusal = commits.commitChanges(second, "stale", appendAfterRead(0, 1));
    cluster.close();
    CommitService fresh = cluster.startNode("fresh");

    assertThat(refusal).isInstanceOf(Refused.class);
    assertThat(commits.commitChanges(fresh, "schema", createTables(3))).isEqualTo(new Committed(1));
    assertThat(commits.commitChanges(fresh, "stale", appendFiles(0))).isEqualTo(refusal);
    assertThat(countFiles(0)).isEqualTo(1);
  }

  @Test
  void refusesKeyOfAnotherRequest() {
    assertThatThrownBy(() -> second.getCommitter().openAttempt("schema", getFingerprint("other")))
        .isInstanceOfSatisfying(
            KeyReusedException.class,
            error -> assertThat(error.getOutcome()).isEqualTo(new Committed(1)));
    assertThat(first.listIntents()).isEmpty();
  }

  @Test
  void refusesChangeSetAboveRequestLimitAndLeavesKeyUnused() {
    Change view = new Change.PutView(new TableName("dataset_0", "v"), "x".repeat(65 << 20), false);
    try (Attempt attempt = openAttempt(second, "key")) {
      assertErrorCode(
          () ->
              second
                  .getCommitter()
                  .submit(attempt, ChangeSet.of(view), ConflictChecker.CONSERVATIVE),
          ErrorCode.LIMIT_EXCEEDED);
    }

    assertThat(commits.commitChanges(first, "key", appendFiles(1))).isEqualTo(new Committed(2));
  }

  @Test
  void refusesKeyOfInvalidLength() {
    assertErrorCode(() -> openAttempt(first, ""), ErrorCode.INVALID_REQUEST);
    assertErrorCode(
        () -> openAttempt(first, "k".repeat(ScopedKey.MAX_KEY_LENGTH + 1)),
        ErrorCode.INVALID_REQUEST);
  }

  @Test
  void leavesKeyUnusedWhenAttemptIsClosed() {
    try (Attempt attempt = openAttempt(second, "key")) {
      commits.stageChanges(attempt, appendFiles(0));

      assertThat(first.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Pending());
      assertThat(first.listIntents()).extracting(Intent::ownerName).containsExactly("second");
    }

    assertThat(first.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
    assertThat(commits.commitChanges(first, "key", appendFiles(1))).isEqualTo(new Committed(2));
    assertThat(countFiles(0)).isZero();
  }

  @Test
  void rebasesWithoutWritingOrReadingDataFiles() {
    Attempt attempt = openAttempt(second, "late");
    ChangeSet changeSet = commits.stageChanges(attempt, appendFiles(0, 1));
    IntStream.range(0, 20).forEach(i -> commits.commitChanges(first, "key" + i, appendFiles(0, 1)));
    cluster.getStore().resetCounts();

    Outcome outcome =
        second.getCommitter().submit(attempt, changeSet, ConflictChecker.CONSERVATIVE);

    assertThat(outcome).isEqualTo(new Committed(22));
    assertThat(cluster.getStore().getKeyPrefixes())
        .containsExactlyInAnyOrder("metadata/", "versions/");
    assertThat(cluster.getStore().getRequestCount(RequestType.PUT)).isEqualTo(2);
  }

  @Test
  void validatesEachVersionOnce() {
    commits.commitChanges(first, "before", appendFiles(0));
    Attempt attempt = openAttempt(second, "reader");
    List<List<Long>> checkedRanges = new ArrayList<>();
    ConflictChecker checker =
        (_, validatedVersion, snapshot) -> {
          checkedRanges.add(List.of(validatedVersion, snapshot.getVersion()));
          if (checkedRanges.size() == 1) {
            commits.commitChanges(first, "during", appendFiles(0));
          }
          return Optional.empty();
        };

    Outcome outcome =
        second
            .getCommitter()
            .submit(attempt, commits.stageChanges(attempt, appendAfterRead(0, 1)), checker);

    assertThat(outcome).isEqualTo(new Committed(4));
    assertThat(checkedRanges).containsExactly(List.of(1L, 2L), List.of(2L, 3L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asksCheckerOnceAboutDropDuringValidation(boolean findsVersion) {
    commits.commitChanges(first, "before", appendFiles(0));
    Attempt attempt = openAttempt(second, "reader");
    List<Long> checkedVersions = new ArrayList<>();
    ConflictChecker checker =
        (_, _, snapshot) -> {
          checkedVersions.add(snapshot.getVersion());
          if (checkedVersions.size() == 1) {
            commits.commitChanges(
                first, "drop", _ -> ChangeSet.of(new Change.DropTable(getTarget(0))));
            return Optional.empty();
          }
          commits.commitChanges(first, "other" + checkedVersions.size(), appendFiles(1));
          return Optional.of("dropped as of version 3").filter(_ -> findsVersion);
        };

    Outcome outcome =
        second
            .getCommitter()
            .submit(attempt, commits.stageChanges(attempt, appendAfterRead(0, 1)), checker);

    assertThat(checkedVersions).containsExactly(2L, 3L);
    assertThat(((Refused) outcome).message())
        .contains(findsVersion ? "as of version 3" : "was dropped or renamed");
  }

  @Test
  void commitsAlthoughEveryValidationRacesWithAnotherWrite() {
    commits.commitChanges(first, "before", appendFiles(0));
    Attempt attempt = openAttempt(second, "reader");
    Scheduler scheduler = SystemScheduler.INSTANCE;
    List<CompletableFuture<Outcome>> rivals = new ArrayList<>();
    ConflictChecker checker =
        (_, _, _) -> {
          String key = "rival" + rivals.size();
          rivals.add(scheduler.startTask(() -> commits.commitChanges(first, key, appendFiles(0))));
          scheduler.waitFor(rivals.getLast(), Duration.ofMillis(300));
          return Optional.empty();
        };

    Outcome outcome =
        second
            .getCommitter()
            .submit(attempt, commits.stageChanges(attempt, appendAfterRead(0, 1)), checker);

    assertThat(outcome).isInstanceOf(Committed.class);
    assertThat(rivals).allMatch(rival -> Futures.await(rival) instanceof Committed);
  }

  @Test
  void leavesKeyUnusedAfterUnrecordedConflicts() {
    commits.commitChanges(first, "append", appendFiles(0));

    assertUnrecorded(ConflictRecording.NONE, appendAfterRead(0, 1));
    assertUnrecorded(ConflictRecording.ROW_CONFLICTS, createTables(1));
    assertThat(commits.commitChanges(second, "key", appendAfterRead(0, 2)))
        .isEqualTo(new Committed(3));
  }

  @Test
  void discardsAttemptWhenCheckerFails() {
    commits.commitChanges(first, "append", appendFiles(0));
    Attempt attempt = openAttempt(second, "key");
    ChangeSet changeSet = commits.stageChanges(attempt, appendAfterRead(0, 1));
    ConflictChecker checker =
        (_, _, _) -> {
          throw new LockstepException(ErrorCode.VERSION_EXPIRED, "expired");
        };

    assertErrorCode(
        () -> second.getCommitter().submit(attempt, changeSet, checker), ErrorCode.VERSION_EXPIRED);
    assertThat(second.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
  }

  @Test
  void discardsThrottledAttempt() {
    cluster.close();
    CommitService node =
        cluster.startNode(
            "throttled",
            SequencerHooks.DEFAULT.withThrottle(
                (_, _) -> {
                  throw new LockstepException(ErrorCode.OVERLOADED, "compaction is behind");
                }));

    assertErrorCode(() -> commits.commitChanges(node, "key", appendFiles(0)), ErrorCode.OVERLOADED);
    assertThat(node.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
    assertThat(countFiles(0)).isZero();
  }

  @Test
  void commitsClientAttemptThroughAnotherNodeAfterHandover() {
    String id =
        ((OpenResult.Opened) first.getCommitter().openClientAttempt("key")).attempt().getId();
    cluster.stopNode("first");
    Committer committer = second.getCommitter();
    assertThat(committer.renewAttempt("key", id)).isTrue();

    Attempt attempt =
        ((OpenResult.Opened)
                committer.resumeAttempt(
                    "key", id, getFingerprint("key"), ClientConnection.ALWAYS_OPEN))
            .attempt();
    Outcome outcome =
        committer.submit(
            attempt, commits.stageChanges(attempt, appendFiles(0)), ConflictChecker.CONSERVATIVE);

    assertThat(outcome).isEqualTo(new Committed(2));
    assertThat(committer.renewAttempt("key", id)).isFalse();
    assertThat(
            committer.resumeAttempt("key", id, getFingerprint("key"), ClientConnection.ALWAYS_OPEN))
        .isEqualTo(new OpenResult.Finished(outcome));
  }

  @Test
  void refusesToResumeAbandonedClientAttempt() {
    Committer committer = second.getCommitter();
    String id = ((OpenResult.Opened) committer.openClientAttempt("key")).attempt().getId();
    committer.abandonAttempt("key", id);

    assertErrorCode(
        () ->
            committer.resumeAttempt("key", id, getFingerprint("key"), ClientConnection.ALWAYS_OPEN),
        ErrorCode.ATTEMPT_DISCARDED);
  }

  @Test
  void refusesMinVersionThatWasNotPublished() {
    commits.commitChanges(first, "key", appendFiles(0));

    assertThat(second.getHeadTracker().readAtLeast(2).version()).isEqualTo(2);
    assertErrorCode(() -> second.getHeadTracker().readAtLeast(3), ErrorCode.VERSION_NOT_FOUND);
  }

  private void assertUnrecorded(
      ConflictRecording recording, Function<DataPack, ChangeSet> changes) {
    Attempt attempt = openAttempt(second, "key");
    ChangeSet changeSet = commits.stageChanges(attempt, changes);

    assertThatThrownBy(
            () ->
                second
                    .getCommitter()
                    .submit(attempt, changeSet, ConflictChecker.CONSERVATIVE, recording))
        .isInstanceOf(UnrecordedConflictException.class);
    assertThat(first.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
  }

  private CommitService getNode(int index) {
    return index % 2 == 0 ? first : second;
  }

  private int countFiles(int tableIndex) {
    return cluster
        .readLatest()
        .getTable(getTarget(tableIndex).name())
        .listEntries(Filter.all())
        .size();
  }

  private static void assertErrorCode(ThrowingCallable call, ErrorCode expectedCode) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            LockstepException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
