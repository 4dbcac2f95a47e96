package dev.lockstep.commit.warehouse;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.outcome.Outcome.Committed;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A catalog that has lost its last writes, over an intact store. */
class OldCatalogTest {
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final TestCommits commits = new TestCommits(store);
  private final TestCluster cluster = new TestCluster(catalog, store);

  private CommitService node;
  private RootPointer oldRoot;

  @BeforeEach
  void createTable() {
    node = cluster.startNode("first");
    commits.commitChanges(node, "schema", createTables(1));
    oldRoot = RootEntry.readLatest(catalog).pointer();
  }

  @AfterEach
  void stopNodes() {
    cluster.close();
  }

  @Test
  void adoptsTheLastCommitBeforeTheFirstRead() {
    commits.commitChanges(node, "last", appendFiles(0));
    cluster.stopNode("first");
    rollBackRoot();

    CommitService next = cluster.startNode("next");

    assertThat(next.getHeadTracker().readLatest().version()).isEqualTo(2);
    assertThat(commits.commitChanges(next, "new", appendFiles(0))).isEqualTo(new Committed(3));
    assertThat(commits.commitChanges(next, "last", appendFiles(0))).isEqualTo(new Committed(2));
  }

  @Test
  void adoptsTheLastCommitOfAnEpochWhoseStartTheCatalogLacks() {
    cluster.stopNode("first");
    commits.commitChanges(cluster.startNode("second"), "last", appendFiles(0));
    cluster.stopNode("second");
    rollBackRoot();

    assertThat(commits.commitChanges(cluster.startNode("next"), "new", appendFiles(0)))
        .isEqualTo(new Committed(3));
  }

  @Test
  void refusesToStartIfAPackRecordsALaterPublication() {
    commits.commitChanges(node, "second", appendFiles(0));
    commits.commitChanges(node, "third", appendFiles(0));
    cluster.stopNode("first");
    rollBackRoot();

    assertThatThrownBy(() -> cluster.startNode("next"))
        .hasMessageContainingAll("the catalog is older than", "catalog restore");
  }

  @Test
  void refusesLatestReadsOnARunningNode() {
    commits.commitChanges(node, "last", appendFiles(0));

    rollBackRoot();

    assertThatThrownBy(node.getHeadTracker()::readLatest)
        .hasMessageContaining("the catalog is older than");
  }

  @Test
  void refusesLatestReadsOnARunningNodeThatMissedTheLostCommits() {
    InMemoryCatalog session = catalog.openSession();
    try (CommitService reader =
        CommitService.start(
            CommitConfig.forSingleNode().withSequencerDuty(false),
            session,
            store,
            new NodeCache(store::getRange, 1 << 20))) {
      commits.commitChanges(node, "second", appendFiles(0));
      commits.commitChanges(node, "third", appendFiles(0));

      rollBackRoot();
      session.reconnect();

      assertThatThrownBy(reader.getHeadTracker()::readLatest)
          .hasMessageContaining("the catalog is older than");
    }
  }

  @Test
  void deletesAnInheritedIntentWhoseKeyHasAnOutcome() {
    Attempt attempt = TestCommits.openAttempt(node, "once");
    List<Entry> intents = catalog.listEntries(Intents.DIRECTORY);
    node.getCommitter()
        .submit(
            attempt, commits.stageChanges(attempt, appendFiles(0)), ConflictChecker.CONSERVATIVE);
    attempt.close();
    cluster.stopNode("first");
    catalog.transact(new Operation.Create(intents.getFirst().path(), intents.getFirst().value()));

    CommitService next = cluster.startNode("next");

    assertThat(commits.commitChanges(next, "once", appendFiles(0))).isEqualTo(new Committed(2));
    assertThat(next.getHeadTracker().readLatest().version()).isEqualTo(2);
    assertThat(next.listIntents()).isEmpty();
  }

  private void rollBackRoot() {
    catalog.transact(RootEntry.readLatest(catalog).createSwap(oldRoot, null));
  }
}
