package dev.lockstep.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ChangeHistory;
import dev.lockstep.commit.request.ChangeLoader;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.Futures;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit whose base is many changes old, on a sequencer that has none of them cached. */
class StaleBaseTest {
  private static final int CHANGE_COUNT = 300;

  private static final TestCluster CLUSTER = new TestCluster();
  private static final TestCommits COMMITS = new TestCommits(CLUSTER.getStore());

  @BeforeAll
  static void commitChanges() {
    CommitService node = CLUSTER.startNode("first");
    COMMITS.commitChanges(node, "schema", TestCommits.createTables(3));
    // A sequencer never counts so few concurrent commits as overload.
    for (List<Integer> indexes :
        Lists.partition(IntStream.range(0, CHANGE_COUNT).boxed().toList(), 50)) {
      Futures.mapConcurrently(
          indexes,
          index ->
              COMMITS.commitChanges(
                  node, "append-" + index, TestCommits.appendFiles(0, index % 7 == 0 ? 1 : 2)),
          Futures.VIRTUAL_THREADS);
    }
    CLUSTER.close();
  }

  @AfterEach
  void stopNodes() {
    CLUSTER.close();
  }

  @Test
  void commitsDisjointReadWithoutValidationRound() {
    assertThat(submitReads("disjoint", createRead(0, Filter.or(List.of())))).isEmpty();
  }

  @Test
  void asksWriterToValidateOnlyUndecidedTables() {
    TableRead undecided = createRead(1, Filter.all());

    assertThat(submitReads("overlapping", createRead(0, Filter.or(List.of())), undecided))
        .containsExactly(undecided);
  }

  @Test
  void loadsSplitChainLikeWholeChain() {
    Snapshot latest = CLUSTER.readLatest();
    NodeReader reader = latest.getReader();
    Head head = Head.read(reader, CLUSTER.startNode("reader").getHeadTracker().readLatest());
    ChangeLoader loader =
        new ChangeLoader(
            () -> new VersionIndex(reader, head),
            Long.MAX_VALUE,
            _ -> true,
            SystemScheduler.INSTANCE);

    for (int tableIndex = 0; tableIndex < 3; tableIndex++) {
      Table table = latest.getTable(TestCommits.getTarget(tableIndex).name());
      for (long version = 0; version <= latest.getVersion(); version += 37) {
        assertThat(loader.loadChanges(table, version, 270))
            .isEqualTo(table.listChangesSince(version, 270));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void sharedHistoryReturnsEachSpanLikeWholeChain(long maxHeapBytes) {
    CommitService node = CLUSTER.startNode("reader");
    NodeCache reader = new NodeCache(CLUSTER.getStore()::getRange, 1 << 28);
    RootPointer pointer = node.getHeadTracker().readLatest();
    VersionIndex versions = new VersionIndex(reader, Head.read(reader, pointer));
    ChangeHistory history =
        new ChangeHistory(
            new NodeCache(CLUSTER.getStore()::getRange, 0),
            CLUSTER.getStore(),
            maxHeapBytes,
            SystemScheduler.INSTANCE);
    Deadline deadline = Deadline.createAfter(SystemScheduler.INSTANCE, Duration.ofHours(1));

    Futures.mapConcurrently(
        IntStream.range(0, 200).mapToObj(Random::new).toList(),
        random -> {
          long snapshotVersion = random.nextLong(1, pointer.version() + 1);
          long version = random.nextLong(snapshotVersion);
          long maxVersion = version + random.nextInt(100);
          Table table =
              versions
                  .findSnapshot(snapshotVersion)
                  .orElseThrow()
                  .getTable(TestCommits.getTarget(random.nextInt(3)).name());
          return assertThat(
                  history
                      .listChanges(pointer, table, version, maxVersion, deadline, () -> {})
                      .orElseThrow())
              .map(RecordedChange::getChange)
              .isEqualTo(
                  table.listChangesSince(version, Integer.MAX_VALUE).orElseThrow().stream()
                      .filter(change -> change.version() <= maxVersion)
                      .toList());
        },
        Futures.VIRTUAL_THREADS);
  }

  /**
   * Commits with {@code reads} at version 1, and returns the reads that the writer had to check.
   */
  private static List<TableRead> submitReads(String key, TableRead... reads) {
    CommitService node = CLUSTER.startNode(key);
    Attempt attempt = TestCommits.openAttempt(node, key);
    ChangeSet changeSet =
        COMMITS.stageChanges(
            attempt,
            pack ->
                new ChangeSet(
                    TestCommits.appendFiles(2).apply(pack).changes(),
                    new ReadSet(1, List.of(reads)),
                    ""));
    List<TableRead> checkedReads = new ArrayList<>();
    ConflictChecker checker =
        (checked, _, _) -> {
          checked.readSet().reads().stream()
              .filter(TableRead::coversRows)
              .forEach(checkedReads::add);
          return Optional.empty();
        };
    assertThat(node.getCommitter().submit(attempt, changeSet, checker))
        .isInstanceOf(Outcome.Committed.class);
    return checkedReads;
  }

  private static TableRead createRead(int tableIndex, Filter filter) {
    RowPredicate predicate =
        new RowPredicate(filter, Map.of(), new RowPredicate.TransientSql("c1 < c2"));
    return new TableRead(TestCommits.getTarget(tableIndex), List.of(predicate), false);
  }
}
