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
  void keepsTheOtherCommitsOfBatchAfterFailures() {
    List<TableTarget> tables =
        IntStream.range(0, 5).mapToObj(index -> warehouse.createTable("d" + index, "t")).toList();
    HeadEditor editor = warehouse.openEditor();
    long baseVersion = editor.getVersion();

    for (int index = 0; index < tables.size(); index++) {
      TableTarget table = tables.get(index);
      // The second write of the commits 1 and 4 is refused.
      boolean isRefused = index % 3 == 1;
      ChangeSet changeSet =
          ChangeSet.of(
              warehouse.createWrite(table, 1),
              warehouse.createWrite(
                  new TableTarget(table.name(), isRefused ? 7 : table.tableId(), 1), 2));
      if (isRefused) {
        assertThatThrownBy(() -> editor.apply(changeSet, "key", Instant.EPOCH))
            .hasMessageContaining("was replaced");
      } else {
        editor.apply(changeSet, "key", Instant.EPOCH);
      }
    }
    SealedPack pack = warehouse.publish(editor.seal());

    assertThat(tables)
        .map(
            table ->
                listEntries(table).stream()
                    .map(entry -> entry.getAddedVersion() - baseVersion)
                    .toList())
        .containsExactly(List.of(1L, 1L), List.of(), List.of(2L, 2L), List.of(3L, 3L), List.of());
    assertThat(pack.getPointer().version()).isEqualTo(baseVersion + 3);
    assertThat(pack.getChangedDatasets()).containsOnlyKeys("d0", "d2", "d3");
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
