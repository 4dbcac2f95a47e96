package dev.lockstep.format.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeadEditorTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget events = warehouse.createTable("fleet", "events");

  @Test
  void refusedChangeSetLeavesBatchUnchanged() {
    HeadEditor editor = warehouse.openEditor();
    editor.apply(ChangeSet.of(warehouse.createWrite(events, 1)), "first", Instant.EPOCH);
    int sizeBytes = editor.getSizeBytes();
    ChangeSet refused =
        ChangeSet.of(warehouse.createWrite(events, 2), new Change.CreateDataset("FLEET"));

    assertThatThrownBy(() -> editor.apply(refused, "second", Instant.EPOCH))
        .isInstanceOf(ChangeRefusedException.class);

    assertThat(editor.getSizeBytes()).isEqualTo(sizeBytes);
    warehouse.publish(editor.seal());
    assertThat(listEntries(events)).hasSize(1);
  }

  @Test
  void keepsTheOtherCommitsOfGroupAfterFailures() {
    List<TableTarget> tables =
        IntStream.range(0, 5).mapToObj(index -> warehouse.createTable("d" + index, "t")).toList();
    List<HeadEditor.KeyedChanges> commits = new ArrayList<>();
    for (TableTarget table : tables) {
      // The second write of the commits 1 and 4 is refused.
      long tableId = commits.size() % 3 == 1 ? 7 : table.tableId();
      ChangeSet changeSet =
          ChangeSet.of(
              warehouse.createWrite(table, 1),
              warehouse.createWrite(new TableTarget(table.name(), tableId, 1), 2));
      commits.add(new HeadEditor.KeyedChanges(changeSet, "key"));
    }
    HeadEditor editor = warehouse.openEditor();
    long baseVersion = editor.getVersion();

    // Three are pending at a time, and their changes are applied in reverse order.
    List<PendingCommit> pending = new ArrayList<>();
    commits.subList(0, 3).forEach(commit -> pending.add(startCommit(editor, commit)));
    pending.reversed().forEach(PendingCommit::applyChanges);
    for (int index = 0; index < commits.size(); index++) {
      PendingCommit oldest = pending.get(index);
      if (index % 3 == 1) {
        assertThatThrownBy(() -> editor.finishCommit(oldest, Instant.EPOCH))
            .hasMessageContaining("was replaced");
      } else {
        assertThat(editor.finishCommit(oldest, Instant.EPOCH)).isEqualTo(baseVersion + 1 + index);
      }
      if (pending.size() < commits.size()) {
        pending.add(startCommit(editor, commits.get(pending.size())));
        pending.getLast().applyChanges();
      }
    }
    SealedPack pack = warehouse.publish(editor.seal());

    for (int index : List.of(0, 2, 3)) {
      assertThat(listEntries(tables.get(index)))
          .hasSize(2)
          .allMatch(entry -> entry.getAddedVersion() == baseVersion + 1 + index);
    }
    for (int index : List.of(1, 4)) {
      assertThat(listEntries(tables.get(index))).isEmpty();
    }
    assertThat(pack.getPointer().version()).isEqualTo(baseVersion + 4);
    assertThat(pack.getChangedDatasets()).containsOnlyKeys("d0", "d2", "d3");
    NodeReader reader = warehouse.createColdReader();
    Snapshot emptyVersion =
        new VersionIndex(reader, Head.read(reader, pack.getPointer()))
            .findSnapshot(baseVersion + 2)
            .orElseThrow();
    assertThat(emptyVersion.getTable(tables.get(0).name()).countFiles()).isEqualTo(2);
    assertThat(emptyVersion.getTable(tables.get(2).name()).countFiles()).isZero();
  }

  private PendingCommit startCommit(HeadEditor editor, HeadEditor.KeyedChanges commit) {
    return editor.startCommit(
        commit,
        commit.changeSet().findIndependentDatasets().orElseThrow(),
        warehouse.createColdReader(),
        _ -> {});
  }

  @Test
  void acceptsOlderSchemaOnlyWhileItIsCompatible() {
    List<Column> columns = new ArrayList<>(TestWarehouse.KEYED_SCHEMA.columns());
    columns.add(new Column(3, "note", ColumnType.of(TypeKind.VARCHAR), true));
    TableSchema extended = TestWarehouse.KEYED_SCHEMA.evolve(columns, List.of());
    warehouse.commit(new Change.AlterTable(events, extended));
    warehouse.commit(warehouse.createWrite(events, 1));

    warehouse.commit(
        new Change.AlterTable(
            new TableTarget(events.name(), events.tableId(), 2),
            extended.evolve(columns.subList(0, 1), List.of())));

    assertThatThrownBy(() -> warehouse.commit(warehouse.createWrite(events, 2)))
        .hasMessageContaining("fleet.events had an incompatible schema change");
  }

  @Test
  void refusesWriteToReplacedTable() {
    warehouse.commit(
        new Change.DropTable(events),
        new Change.CreateTable(events.name(), 7, TestWarehouse.KEYED_SCHEMA));
    assertThatThrownBy(() -> warehouse.commit(warehouse.createWrite(events, 1)))
        .hasMessageContaining("was replaced");
  }

  @Test
  void movesTableOutOfDatasetThatItDrops() {
    TableName moved = new TableName("archive", "Old Events");
    warehouse.commit(
        warehouse.createWrite(events, 1),
        new Change.CreateDataset("archive"),
        new Change.RenameTable(events, moved),
        new Change.DropDataset("fleet"));

    Snapshot snapshot = warehouse.openColdSnapshot();
    assertThat(snapshot.listDatasets()).extracting(Dataset::name).containsExactly("archive");
    assertThat(snapshot.getTable(moved).listEntries(Filter.all())).hasSize(1);
  }

  @Test
  void findsEveryVersionByNumberAndTime() {
    long firstVersion = warehouse.getPointer().version();
    LongStream.range(0, 100).forEach(id -> warehouse.commit(warehouse.createWrite(events, id)));

    NodeReader reader = warehouse.createColdReader();
    VersionIndex index = new VersionIndex(reader, Head.read(reader, warehouse.getPointer()));
    for (int count = 0; count <= 100; count++) {
      assertThat(
              index
                  .findSnapshot(firstVersion + count)
                  .orElseThrow()
                  .getTable(events.name())
                  .listEntries(Filter.all()))
          .hasSize(count);
      assertThat(index.findVersionAt(Instant.ofEpochSecond(firstVersion + count, 5_000)))
          .isEqualTo(firstVersion + count);
    }
    assertThat(index.findVersionAt(Instant.ofEpochSecond(-1))).isEqualTo(-1);
  }

  @Test
  void findsVersionByTimeAfterItsSuccessorsExpire() {
    long kept = warehouse.getPointer().version();
    LongStream.range(0, 60).forEach(id -> warehouse.commit(warehouse.createWrite(events, id)));
    warehouse.commit(new Change.Expire(List.of(Range.closedOpen(kept + 1, kept + 20)), List.of()));
    warehouse.commit(
        new Change.Expire(
            List.of(Range.closedOpen(kept + 20, kept + 40), Range.closedOpen(kept + 41, kept + 50)),
            List.of()));

    NodeReader reader = warehouse.createColdReader();
    VersionIndex index = new VersionIndex(reader, Head.read(reader, warehouse.getPointer()));
    for (long version = kept; version <= kept + 60; version++) {
      long found = index.findVersionAt(Instant.ofEpochSecond(version, 5_000));
      if (index.findSnapshot(version).isPresent()) {
        assertThat(found).isEqualTo(version);
      } else {
        assertThat(index.findSnapshot(found)).isEmpty();
      }
    }
  }

  @Test
  void findsNoVersionAtEarliestInstant() {
    NodeReader reader = warehouse.createColdReader();

    assertThat(
            new VersionIndex(reader, Head.read(reader, warehouse.getPointer()))
                .findVersionAt(Instant.MIN))
        .isEqualTo(-1);
  }

  @Test
  void checkpointFreesOldObjectsAndKeepsAllState() {
    TableTarget quiet = warehouse.createTable("depot", "quiet");
    LongStream.range(0, 3_000)
        .forEach(id -> warehouse.commit(warehouse.createWrite(id < 2_500 ? quiet : events, id)));
    List<FileEntry> expected = listEntries(quiet);

    for (boolean includeCheckpoints : new boolean[] {false, true}) {
      long cutoff = warehouse.getPointer().getSequence() + 1;
      Change checkpoint = new Change.Checkpoint(cutoff, includeCheckpoints ? cutoff : 0);
      for (int step = 0; step < 6; step++) {
        warehouse.commit(checkpoint);
      }
      warehouse
          .objects
          .keySet()
          .removeIf(
              key ->
                  PackId.parse(key)
                      .filter(
                          pack ->
                              pack.sequence() < cutoff
                                  && (includeCheckpoints || !pack.checkpoint()))
                      .isPresent());

      assertThat(listEntries(quiet)).isEqualTo(expected);
      NodeReader reader = warehouse.createColdReader();
      assertThat(
              new ObjectLedger(reader, Head.read(reader, warehouse.getPointer()).ledger())
                  .listAfter(null, Integer.MAX_VALUE))
          .filteredOn(object -> !object.isDropped() && object.findPackId().isPresent())
          .allMatch(object -> warehouse.objects.containsKey(object.objectKey()));
    }
  }

  @Test
  void followerReadsNewVersionFromDatasetUpdateAlone() {
    NodeCache follower = warehouse.createColdReader();
    Snapshot.open(follower, warehouse.getPointer()).getTable(events.name()).prefetch();
    int readCount = warehouse.getReadCount();

    for (int count = 1; count <= 40; count++) {
      SealedPack pack = warehouse.commit(warehouse.createWrite(events, count));
      DatasetUpdate update =
          DatasetUpdate.fromBytes(Iterables.getOnlyElement(pack.listDatasetUpdates()).toBytes());
      follower.add(update.nodes());
      Snapshot snapshot =
          Snapshot.open(follower, pack.getPointer()).withDatasetHints(_ -> update.dataset());
      assertThat(snapshot.getTable(events.name()).listEntries(Filter.all())).hasSize(count);
    }
    assertThat(warehouse.getReadCount()).isEqualTo(readCount);
  }

  @Test
  void provisionalSnapshotsStackWithoutChangingTheirBase() {
    Snapshot base = warehouse.openColdSnapshot();
    Snapshot first = ProvisionalSnapshots.apply(base, List.of(warehouse.createWrite(events, 1)));
    Snapshot second = ProvisionalSnapshots.apply(first, List.of(warehouse.createWrite(events, 2)));

    assertThat(
            Stream.of(base, first, second)
                .map(snapshot -> snapshot.getTable(events.name()).listEntries(Filter.all()).size()))
        .containsExactly(0, 1, 2);
  }

  @Test
  void reportsCorruptMetadata() {
    NodeRef root = warehouse.getPointer().root();
    warehouse.objects.get(root.pack().getObjectKey())[root.offset() + 1] ^= 1;
    assertThatThrownBy(() -> warehouse.openColdSnapshot().listDatasets())
        .hasMessageContaining("checksum mismatch in metadata/");
  }

  private List<FileEntry> listEntries(TableTarget table) {
    return warehouse.openColdSnapshot().getTable(table.name()).listEntries(Filter.all());
  }
}
