package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.TABLES_PER_DATASET;
import static dev.lockstep.commit.testing.TestCommits.appendAfterRead;
import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.getTarget;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.Futures;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits that queue behind a blocked serial section, which then applies them concurrently. */
class CommitGroupTest {
  private static final int DATASET_COUNT = 12;
  private static final int COMMIT_COUNT = 20 * DATASET_COUNT;
  private static final long BASE_VERSION = 1;

  private final Semaphore submissions = new Semaphore(0);
  private final Semaphore seals = new Semaphore(0);
  private volatile CompletableFuture<Boolean> sealGate = CompletableFuture.completedFuture(true);
  private volatile Thread maintenanceThread;
  private final TestCluster cluster = new TestCluster();
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final CommitService node =
      cluster.startNode(
          "first",
          SequencerHooks.DEFAULT
              .withThrottle((_, changeSet) -> recordSubmission(changeSet))
              .withListener(new GatedListener()));

  private final class GatedListener implements PublicationListener {
    @Override
    public void onSealed(SealedPack pack) {
      seals.release();
      Futures.await(sealGate);
    }

    @Override
    public void onPublished(SealedPack pack) {}
  }

  @BeforeEach
  void createSchema() {
    commits.commitChanges(node, "schema", createTables(DATASET_COUNT * TABLES_PER_DATASET));
  }

  @AfterEach
  void stopNodes() {
    sealGate.complete(true);
    cluster.close();
  }

  @Test
  void addsEachFileAtTheVersionOfItsCommit() {
    List<Outcome> outcomes = commitTogether(createAppends());

    assertThat(listVersions(outcomes))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(3, 3 + COMMIT_COUNT).boxed().toList());
    assertFilesMatch(outcomes);
  }

  @Test
  void commitsOneOfTheConflictingCommitsInEachDataset() {
    List<Outcome> outcomes =
        commitTogether(
            IntStream.range(0, COMMIT_COUNT)
                .mapToObj(index -> appendAfterRead(getTableIndex(index), BASE_VERSION))
                .toList());

    assertThat(listVersions(outcomes)).hasSize(DATASET_COUNT);
    assertFilesMatch(outcomes);
  }

  @Test
  void refusesOnlyTheCommitsToMissingTables() {
    List<Function<DataPack, ChangeSet>> changes = new ArrayList<>(createAppends());
    for (int index = 5; index < COMMIT_COUNT; index += 20) {
      changes.set(index, appendFiles(getTableIndex(index), DATASET_COUNT * TABLES_PER_DATASET));
    }

    List<Outcome> outcomes = commitTogether(changes);

    assertThat(listVersions(outcomes)).hasSize(COMMIT_COUNT - COMMIT_COUNT / 20);
    assertFilesMatch(outcomes);
  }

  @Test
  void ordersMaintenanceBeforeQueuedCommits() {
    List<Function<DataPack, ChangeSet>> changes = new ArrayList<>(createAppends());
    changes.add(_ -> ChangeSet.of(new Change.ReleaseDroppedTables()));

    assertThat(listVersions(commitTogether(changes)).getLast()).isLessThan(COMMIT_COUNT / 4);
  }

  private void recordSubmission(ChangeSet changeSet) {
    if (changeSet.isMaintenance()) {
      maintenanceThread = Thread.currentThread();
    }
    submissions.release();
  }

  private static int getTableIndex(int commitIndex) {
    return commitIndex % DATASET_COUNT * TABLES_PER_DATASET;
  }

  private static List<Function<DataPack, ChangeSet>> createAppends() {
    return IntStream.range(0, COMMIT_COUNT)
        .mapToObj(index -> appendFiles(getTableIndex(index)))
        .toList();
  }

  private List<Outcome> commitTogether(List<Function<DataPack, ChangeSet>> changes) {
    // A sequencer that is blocked for a second opens no more attempts.
    List<Attempt> attempts =
        IntStream.range(0, changes.size())
            .mapToObj(index -> TestCommits.openAttempt(node, "key" + index))
            .toList();
    sealGate = new CompletableFuture<>();
    seals.drainPermits();
    CompletableFuture<Outcome> blocker = startCommit("blocker", appendFiles(1));
    seals.acquireUninterruptibly();
    submissions.drainPermits();
    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(0, changes.size())
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () ->
                            TestCommits.uploadAndSubmit(
                                node, attempts.get(index), changes.get(index)),
                        Futures.VIRTUAL_THREADS))
            .toList();
    submissions.acquireUninterruptibly(changes.size());
    // The throttle runs before a submission is queued.
    while (maintenanceThread != null
        && Stream.of(maintenanceThread.getStackTrace())
            .noneMatch(frame -> frame.getMethodName().equals("waitForResult"))) {
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(1));
    }
    sealGate.complete(true);
    Futures.await(blocker);
    return outcomes.stream().map(outcome -> Futures.await(outcome)).toList();
  }

  private CompletableFuture<Outcome> startCommit(
      String key, Function<DataPack, ChangeSet> changes) {
    return CompletableFuture.supplyAsync(
        () -> commits.commitChanges(node, key, changes), Futures.VIRTUAL_THREADS);
  }

  /** Reads the stored packs without a cache, which also verifies every offset and checksum. */
  private void assertFilesMatch(List<Outcome> outcomes) {
    Snapshot latest = cluster.readLatest();
    for (int dataset = 0; dataset < DATASET_COUNT; dataset++) {
      List<Outcome> expected =
          IntStream.iterate(dataset, index -> index < COMMIT_COUNT, index -> index + DATASET_COUNT)
              .mapToObj(outcomes::get)
              .toList();
      assertThat(
              latest.getTable(getTarget(getTableIndex(dataset)).name()).listEntries(Filter.all()))
          .extracting(FileEntry::getAddedVersion)
          .containsExactlyInAnyOrderElementsOf(listVersions(expected));
    }
  }

  private static List<Long> listVersions(List<Outcome> outcomes) {
    return outcomes.stream()
        .filter(Outcome.Committed.class::isInstance)
        .map(outcome -> ((Outcome.Committed) outcome).version())
        .toList();
  }
}
