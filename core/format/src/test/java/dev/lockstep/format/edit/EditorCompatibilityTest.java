package dev.lockstep.format.edit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Random commits, which must store what the editor of release 0.6.0 stored. That one decoded every
 * entry and tree node. The expected hashes are its results for this test.
 */
class EditorCompatibilityTest {
  private static final int PACK_COUNT = 250;
  private static final int DATASET_COUNT = 20;
  private static final int TABLE_COUNT = 40;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final List<TableTarget> tables = new ArrayList<>();
  private Random random;
  private DataPack dataPack;
  private boolean usesOnlyDataPack;

  /**
   * The old editor gave their pack a second ledger record. No compactor of its release did that.
   */
  private boolean attachesCompactions;

  /** From four commits in a pack on, the old editor had fewer groups, so only entries compare. */
  @ParameterizedTest
  @CsvSource({"1, 3, 12aa32128d8d7685", "2, 3, 190f0ef6f56ea777", "3, 20, 6f177e665cde91c4"})
  void storesTheEntriesManifestsAndLedgerOfTheDecodingEditor(
      int seed, int maxPackCommits, String expectedHash) {
    createTables(seed);
    HeadEditor editor = warehouse.openEditor();
    for (int packIndex = 0; packIndex < PACK_COUNT; packIndex++) {
      for (int count = random.nextInt(maxPackCommits); count >= 0; count--) {
        applyRandomCommit(editor);
      }
      SealedPack pack = warehouse.publish(editor.seal());
      editor = editor.openNext(pack);
      if (packIndex % 10 == 9) {
        hashWarehouse(/* includesLayout= */ maxPackCommits <= 3);
      }
    }

    assertThat(hasher.hash().toString()).startsWith(expectedHash);
  }

  /** Cleanup trusts these facts, which an append derives from the bytes of the old children. */
  @Test
  void describesEachSubtreeInItsReferenceAcrossCheckpoints() {
    createTables(/* seed= */ 4);
    attachesCompactions = true;
    for (int packIndex = 0; packIndex < PACK_COUNT; packIndex++) {
      HeadEditor editor = warehouse.openEditor();
      applyRandomCommit(editor);
      applyRandomCommit(editor);
      warehouse.publish(editor.seal());
      if (packIndex % 10 == 5) {
        warehouse.commit(new Change.Checkpoint(warehouse.getPointer().getSequence() - 3, 0));
      } else if (packIndex % 10 == 9) {
        assertSubtreeFacts(warehouse.createColdReader(), warehouse.getPointer().head());
      }
    }
    assertThat(warehouse.getPointer().head().checkpointBytes()).isPositive();
  }

  private static void assertSubtreeFacts(NodeReader reader, NodeRef ref) {
    boolean isCheckpoint = ref.pack().checkpoint();
    long oldestPack = isCheckpoint ? NodeRef.NONE : ref.pack().sequence();
    long oldestCheckpoint = isCheckpoint ? ref.pack().sequence() : NodeRef.NONE;
    long checkpointBytes = isCheckpoint ? ref.length() : 0;
    for (NodeRef child : reader.readNode(ref).getChildren()) {
      assertSubtreeFacts(reader, child);
      oldestPack = Math.min(oldestPack, child.oldestPack());
      oldestCheckpoint = Math.min(oldestCheckpoint, child.oldestCheckpoint());
      checkpointBytes += child.checkpointBytes();
    }
    assertThat(List.of(ref.oldestPack(), ref.oldestCheckpoint(), ref.checkpointBytes()))
        .containsExactly(oldestPack, oldestCheckpoint, checkpointBytes);
  }

  private void createTables(int seed) {
    random = new Random(seed);
    for (int index = 0; index < TABLE_COUNT + DATASET_COUNT; index++) {
      tables.add(warehouse.createTable("D" + Math.max(0, index - TABLE_COUNT), "T" + index));
    }
  }

  private void applyRandomCommit(HeadEditor editor) {
    dataPack = new DataPack(StagingPrefix.generate(random).getDataPackKey());
    Snapshot latest = editor.getSnapshot(warehouse.createColdReader());
    List<Change> changes = new ArrayList<>();
    List<TableRead> reads = new ArrayList<>();
    usesOnlyDataPack = false;
    if (random.nextInt(12) == 0) {
      createCompaction(latest).ifPresent(changes::add);
    } else if (random.nextBoolean()) {
      changes.addAll(createAppends(reads));
    } else {
      for (int count = random.nextInt(6); count >= 0; count--) {
        changes.add(createChange());
      }
    }
    ChangeSet changeSet =
        ChangeSet.fromBytes(new ChangeSet(changes, new ReadSet(0, reads), "m").toBytes());
    AttachedPack attached =
        random.nextBoolean() && (attachesCompactions || !changeSet.isMaintenance())
            ? new AttachedPack(
                dataPack.getObjectKey(), ByteString.copyFrom(dataPack.finish(ByteString.EMPTY)))
            : null;
    try {
      hasher.putLong(
          editor.apply(
              new HeadEditor.KeyedChanges(changeSet, "key", attached),
              Instant.ofEpochSecond(editor.getVersion()),
              warehouse.createColdReader()));
    } catch (ChangeRefusedException e) {
      hasher.putString(e.getMessage(), UTF_8);
    }
  }

  /** A few tables get most commits, so that they fill their groups and reach the index. */
  private TableTarget drawTable() {
    return tables.get(random.nextInt(3) == 0 ? random.nextInt(tables.size()) : random.nextInt(4));
  }

  /** Returns changes that have an {@link AppendPlan}. A few of them do not fit their table. */
  private List<Change> createAppends(List<TableRead> reads) {
    usesOnlyDataPack = true;
    String dataset = drawTable().name().dataset();
    List<Change> changes = new ArrayList<>();
    for (TableTarget table : tables) {
      if (table.name().dataset().equals(dataset)
          && random.nextInt(tables.indexOf(table) < 4 || !dataset.equals("D0") ? 2 : 20) == 0) {
        TableTarget target =
            switch (random.nextInt(150)) {
              case 0 -> new TableTarget(table.name(), table.tableId(), /* schemaId= */ 2);
              case 1 -> new TableTarget(table.name(), /* tableId= */ 7, table.schemaId());
              case 2 -> new TableTarget(new TableName(dataset, "missing"), table.tableId(), 1);
              default -> table;
            };
        if (random.nextInt(3) == 0) {
          reads.add(new TableRead(target, List.of(RowPredicate.ALL_ROWS), false));
        }
        if (random.nextInt(5) > 0) {
          changes.add(
              new Change.WriteRows(
                  target,
                  Stream.generate(this::createContent).limit(random.nextInt(1, 4)).toList(),
                  random.nextBoolean() ? null : KeyHashes.of(random.ints(3)).orElseThrow()));
        }
      }
    }
    return changes;
  }

  private Change createChange() {
    TableTarget table = drawTable();
    String dataset = table.name().dataset();
    return switch (random.nextInt(40)) {
      case 0 ->
          new Change.PutView(
              new TableName(dataset, "T" + random.nextInt(9) + "v"), "SELECT 1", true);
      case 1 -> new Change.MovePosition(dataset, "stream" + random.nextLong(), null, 1L);
      case 2 -> warehouse.createWrite(new TableTarget(table.name(), 7, 1), 1);
      default ->
          new Change.WriteRows(
              new TableTarget(
                  new TableName(dataset.toLowerCase(Locale.ROOT), table.name().name()),
                  table.tableId(),
                  table.schemaId()),
              Stream.generate(this::createContent).limit(random.nextInt(4)).toList(),
              random.nextBoolean() ? null : KeyHashes.of(random.ints(3)).orElseThrow());
    };
  }

  private EntryContent createContent() {
    return switch (random.nextInt(4)) {
      case 0 ->
          new EntryContent.PredicateDelete(
              RowPredicate.of(
                  Filter.equalTo(1, Value.ofLong(random.nextLong())), TestWarehouse.KEYED_SCHEMA));
      case 1 -> new EntryContent.EqualityDelete(createFile());
      default -> new EntryContent.Rows(createFile());
    };
  }

  private DataFile createFile() {
    byte[] content = new byte[random.nextInt(1, 300)];
    random.nextBytes(content);
    StagingPrefix prefix = StagingPrefix.generate(random);
    FileLocation location =
        switch (usesOnlyDataPack ? -1 : random.nextInt(20)) {
          case 0 -> new FileLocation(prefix.generateFileKey(random), 0, 9, 1, null);
          case 1 -> new FileLocation(prefix.generatePackKey(random), 5, 9, 1, null);
          case 2 -> new FileLocation("s3://b/" + prefix.attemptId() + ".pack", 0, 9, 1, null);
          default -> dataPack.addFile(content);
        };
    Value value = Value.ofLong(random.nextLong());
    Bounds bounds = new Bounds(Map.of(1, ColumnBounds.of(value, value, false)));
    DataFile file =
        new DataFile(location, 5, 1, List.of(1, 2), List.of(), bounds)
            .withDecodedBytes(random.nextInt(2) * 80L);
    return !usesOnlyDataPack && random.nextInt(10) == 0
        ? file.withImportIds(List.of(random.nextLong()))
        : file;
  }

  private Optional<Change> createCompaction(Snapshot latest) {
    TableTarget table = drawTable();
    List<FileEntry> inputs =
        latest.getTable(table.name()).listEntries(Filter.all()).stream()
            .filter(_ -> random.nextInt(4) > 0)
            .limit(random.nextInt(1, 60))
            .toList();
    if (inputs.isEmpty()) {
      return Optional.empty();
    }
    DataFile output = createFile();
    FileLocation partialLocation =
        new FileLocation(StagingPrefix.generate(random).generatePackKey(random), 0, 9, 1, null);
    PartialAggregate partial = new PartialAggregate(3, output.withLocation(partialLocation), 0, 0);
    List<EntryContent> outputs = new ArrayList<>();
    outputs.add(new EntryContent.Rows(output.withPartials(List.of(partial))));
    // A file without a deleted row is kept.
    inputs.getLast().content().findRows().map(EntryContent.Rows::new).ifPresent(outputs::add);
    return Optional.of(
        new Change.Compact(
            table, latest.getVersion(), inputs.stream().map(FileEntry::getKey).toList(), outputs));
  }

  private void hashWarehouse(boolean includesLayout) {
    Snapshot snapshot = warehouse.openColdSnapshot();
    hasher.putString(snapshot.getRootManifest().commit().changedTables().toString(), UTF_8);
    for (Dataset dataset : snapshot.listDatasets()) {
      snapshot.listRelations(dataset).forEach(relation -> hasher.putString(relation.name(), UTF_8));
      Relation.Position.listAll(snapshot.getReader(), dataset)
          .forEach(position -> hasher.putString(position.name(), UTF_8));
      snapshot.listTables(dataset).forEach(table -> hashTable(table, includesLayout));
    }
    NodeReader reader = snapshot.getReader();
    new ObjectLedger(reader, Head.read(reader, warehouse.getPointer()).ledger())
        .listAfter(/* previous= */ null, Integer.MAX_VALUE)
        .forEach(record -> hasher.putBytes(record.toProto().toByteArray()));
  }

  private void hashTable(Table table, boolean includesLayout) {
    hasher.putLong(table.getId()).putLong(table.getBacklog()).putLong(table.getContentVersion());
    table.listEntries(Filter.all()).forEach(this::hashEntry);
    long baseVersion = Math.max(0, table.getContentVersion() - 40);
    for (TableChange change : table.listChangesSince(baseVersion, 100).orElseThrow()) {
      hasher.putLong(change.version()).putInt(Objects.hashCode(change.keyHashes()));
      change.entries().forEach(this::hashEntry);
    }
    if (includesLayout) {
      hasher.putInt(table.getManifest().groups().size());
      table.readUnindexedEntries().forEach(entry -> hasher.putLong(entry.id()));
    }
  }

  /** An embedded file counts by its content, because its offset depends on the sizes of nodes. */
  private void hashEntry(FileEntry entry) {
    EntryContent content =
        entry
            .content()
            .mapFiles(
                file -> {
                  FileLocation location = file.location();
                  if (!location.isInMetadataPack()) {
                    return file;
                  }
                  hasher.putBytes(
                      warehouse.objects.get(location.objectKey()),
                      (int) location.offset(),
                      (int) location.length());
                  return file.withLocation(
                      new FileLocation(location.objectKey(), 0, 1, location.checksum(), null));
                });
    hasher.putBytes(entry.withContent(content).toProto().toByteArray());
  }
}
