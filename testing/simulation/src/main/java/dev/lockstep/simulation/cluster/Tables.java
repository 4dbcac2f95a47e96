package dev.lockstep.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The simulated tables. Their files hold lines of text in place of Parquet. */
public final class Tables {
  public static final int TABLE_COUNT = 3;

  /** A further table, which only maintenance changes. */
  public static final TableName CLONE_NAME = new TableName("d1", "clone");

  public static final String CLONE_MESSAGE = "clone";

  private static final TableSchema SCHEMA =
      TableSchema.create(
          List.of(new Column(1, "line", ColumnType.of(TypeKind.VARCHAR), false)),
          List.of(),
          List.of());
  private static final List<TableTarget> TARGETS =
      IntStream.range(0, TABLE_COUNT)
          .mapToObj(i -> new TableTarget(new TableName("d" + i % 2, "t" + i), i + 1L, SCHEMA.id()))
          .toList();

  private Tables() {}

  public static TableTarget getTarget(int tableIndex) {
    return TARGETS.get(tableIndex);
  }

  static ChangeSet createSchema() {
    List<Change> changes = new ArrayList<>();
    changes.add(new Change.CreateDataset("d0"));
    changes.add(new Change.CreateDataset("d1"));
    TARGETS.forEach(
        table -> changes.add(new Change.CreateTable(table.name(), table.tableId(), SCHEMA)));
    return new ChangeSet(changes, ReadSet.EMPTY, "");
  }

  /** Returns the change set that adds {@code file} to every table of {@code request}. */
  public static ChangeSet createChangeSet(Request request, EntryContent file, long baseVersion) {
    List<Change> changes = new ArrayList<>();
    for (int tableIndex : request.tableIndexes()) {
      changes.add(new Change.WriteRows(getTarget(tableIndex), List.of(file), null));
    }
    TableRead read =
        new TableRead(
            getTarget(request.tableIndexes().getFirst()), List.of(createPredicate(request)), false);
    ReadSet readSet =
        request.readsPartition() ? new ReadSet(baseVersion, List.of(read)) : ReadSet.EMPTY;
    return new ChangeSet(changes, readSet, String.valueOf(request.partition()));
  }

  /** Metadata decides a read of an even partition. An odd one needs the exact check. */
  private static RowPredicate createPredicate(Request request) {
    return request.partition() % 2 == 0
        ? createExactPredicate(request.partition())
        : new RowPredicate(Filter.all(), Map.of(), new RowPredicate.TransientSql("TRUE"));
  }

  static RowPredicate createExactPredicate(int partition) {
    return new RowPredicate(Filter.equalTo(1, Value.ofLong(partition)), Map.of());
  }

  /** The bounds of the only column stand for the partitions of {@code rows}. */
  private static Bounds computeBounds(List<Row> rows) {
    List<Value> partitions = rows.stream().map(row -> Value.ofLong(row.partition())).toList();
    return rows.isEmpty()
        ? Bounds.UNKNOWN
        : new Bounds(Map.of(1, ColumnBounds.ofValues(partitions, false)));
  }

  /** Adds a file with {@code rows} to {@code pack}. */
  public static EntryContent addFile(DataPack pack, List<Row> rows) {
    byte[] content = rows.stream().map(Row::toLine).collect(joining("\n")).getBytes(UTF_8);
    return new EntryContent.Rows(
        new DataFile(
            pack.addFile(content),
            rows.size(),
            SCHEMA.id(),
            List.of(1),
            List.of(),
            computeBounds(rows)));
  }

  /**
   * Like {@link #addFile}, with a first row that only the result of {@link #markFirstRow} lacks.
   */
  public static EntryContent addFileWithDeletedRow(DataPack pack, List<Row> rows) {
    return addFile(pack, Stream.concat(Stream.of(rows.getLast()), rows.stream()).toList());
  }

  /** Gives {@code rows} a new deletion vector, which it adds to {@code pack}. */
  public static EntryContent markFirstRow(DataPack pack, EntryContent rows) {
    FileLocation location = pack.addFile(DeletionVector.encodePositions(RoaringBitmap.bitmapOf(0)));
    return rows.mapFiles(
        file ->
            file.toBuilder().setDeletionVector(new DeletionVector(location, 1, 0, 0, 0)).build());
  }

  public static List<FileEntry> listEntries(Snapshot snapshot, int tableIndex) {
    return snapshot.getTable(getTarget(tableIndex).name()).listEntries(Filter.all());
  }

  public static FileLocation getLocation(FileEntry entry) {
    return entry.content().findFile().orElseThrow().location();
  }

  public static List<Row> readRows(ObjectStore store, List<FileEntry> entries) {
    List<Row> rows = new ArrayList<>();
    for (FileEntry entry : entries) {
      DataFile file = entry.content().findFile().orElseThrow();
      DeletionVector vector = file.deletionVector();
      List<String> lines = new String(readFile(store, file.location()), UTF_8).lines().toList();
      IntPredicate isDeleted =
          vector == null
              ? _ -> false
              : DeletionVector.decodePositions(readFile(store, vector.location()))::contains;
      IntStream.range(0, lines.size())
          .filter(isDeleted.negate())
          .forEach(position -> rows.add(Row.parseLine(lines.get(position))));
    }
    return rows;
  }

  private static byte[] readFile(ObjectStore store, FileLocation file) {
    return store.getRange(file.objectKey(), file.offset(), (int) file.length());
  }
}
