package dev.lockstep.format.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.NodeNotCachedException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Commits to one dataset that are pending together. */
class PendingCommitTest {
  private static final Change POSITION_MOVE = new Change.MovePosition("d", "stream", null, 1L);

  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget table = warehouse.createTable("d", "t");
  private final HeadEditor editor = warehouse.openEditor();
  private final long baseVersion = editor.getVersion();

  @Test
  void buildsOnEarlierPendingCommitsAcrossOneThatFails() {
    List<Long> seenVersions = new ArrayList<>();
    PendingCommit first = startCommit(warehouse.createWrite(table, 1));
    PendingCommit refused = startRefusedCommit();
    PendingCommit last =
        startCommit(
            warehouse.createColdReader(),
            previous -> seenVersions.addAll(listAddedVersions(previous)),
            warehouse.createWrite(table, 3));

    assertThat(List.of(first, refused, last))
        .map(PendingCommit::isReady)
        .containsExactly(true, false, false);
    List.of(first, refused, last).forEach(PendingCommit::applyChanges);
    editor.finishCommit(first, Instant.EPOCH);
    assertFails(refused, ChangeRefusedException.class);
    assertThat(editor.mayHaveStaleCommits()).isFalse();
    editor.finishCommit(last, Instant.EPOCH);
    warehouse.publish(editor.seal());

    assertThat(seenVersions).containsExactly(baseVersion + 1);
    assertThat(listAddedVersions(warehouse.openColdSnapshot()))
        .containsExactly(baseVersion + 1, baseVersion + 3);
  }

  @Test
  void dropsChangesOfPredecessorThatCannotFinish() {
    assertCommitsAfterUnfinishedPredecessor(warehouse.createWrite(table, 2));
  }

  @Test
  void dropsRefusalCausedByPredecessorThatCannotFinish() {
    assertCommitsAfterUnfinishedPredecessor(warehouse.createWrite(table, 2), POSITION_MOVE);
  }

  @Test
  void writesNextPackBeforeClosedPackIsSealed() {
    PendingCommit first = startCommit(warehouse.createWrite(table, 1));
    PendingCommit refused = startRefusedCommit();
    editor.closePack();
    PendingCommit last = startCommit(warehouse.createWrite(table, 3));
    List.of(first, refused, last).forEach(PendingCommit::applyChanges);

    editor.finishCommit(first, Instant.EPOCH);
    assertThat(editor.isComplete()).isFalse();
    assertFails(refused, ChangeRefusedException.class);
    editor.fillVersions();
    SealedPack closed = warehouse.publish(editor.seal());

    assertThat(closed.getPointer().version()).isEqualTo(baseVersion + 2);
    assertThat(listAddedVersions(warehouse.openColdSnapshot())).containsExactly(baseVersion + 1);
    HeadEditor nextEditor = editor.openNext(closed);
    nextEditor.finishCommit(last, Instant.EPOCH);
    warehouse.publish(nextEditor.seal());
    assertThat(listAddedVersions(warehouse.openColdSnapshot()))
        .containsExactly(baseVersion + 1, baseVersion + 3);
  }

  private void assertCommitsAfterUnfinishedPredecessor(Change... changes) {
    AtomicBoolean isEvicted = new AtomicBoolean();
    NodeReader reader = warehouse.createColdReader();
    NodeReader emptyCache = warehouse.createColdReader().getCachedOnlyReader();
    PendingCommit first =
        startCommit(
            refs -> (isEvicted.get() ? emptyCache : reader).readNodes(refs),
            _ -> {},
            warehouse.createWrite(table, 1),
            POSITION_MOVE);
    PendingCommit second = startCommit(changes);
    List.of(first, second).forEach(PendingCommit::applyChanges);

    isEvicted.set(true);
    assertFails(first, NodeNotCachedException.class);
    assertThat(editor.mayHaveStaleCommits()).isTrue();
    editor.finishCommit(second, Instant.EPOCH);
    warehouse.publish(editor.seal());

    assertThat(editor.mayHaveStaleCommits()).isFalse();
    assertThat(listAddedVersions(warehouse.openColdSnapshot())).containsExactly(baseVersion + 2);
  }

  private void assertFails(PendingCommit commit, Class<?> exceptionType) {
    assertThatThrownBy(() -> editor.finishCommit(commit, Instant.EPOCH))
        .isInstanceOf(exceptionType);
  }

  private PendingCommit startRefusedCommit() {
    return startCommit(
        warehouse.createWrite(table, 2),
        warehouse.createWrite(new TableTarget(table.name(), 7, 1), 2));
  }

  private PendingCommit startCommit(Change... changes) {
    return startCommit(warehouse.createColdReader(), _ -> {}, changes);
  }

  private PendingCommit startCommit(
      NodeReader source, Consumer<Snapshot> precondition, Change... changes) {
    ChangeSet changeSet = ChangeSet.of(changes);
    return editor.startCommit(
        new HeadEditor.KeyedChanges(changeSet, "key"),
        changeSet.findIndependentDatasets().orElseThrow(),
        source,
        precondition);
  }

  private List<Long> listAddedVersions(Snapshot snapshot) {
    return snapshot.getTable(table.name()).listEntries(Filter.all()).stream()
        .map(FileEntry::getAddedVersion)
        .toList();
  }
}
