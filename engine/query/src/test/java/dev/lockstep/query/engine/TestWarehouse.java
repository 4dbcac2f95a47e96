package dev.lockstep.query.engine;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.Tenant;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Commits changes to an in-memory store, with no catalog and no conflict checks. */
final class TestWarehouse {
  private static final long EPOCH = 1;

  final InMemoryObjectStore objects = new InMemoryObjectStore();

  /** Counts the engine's requests for data files; metadata does not pass through it. */
  final CountingObjectStore store = new CountingObjectStore(objects);

  private final NodeCache nodes = new NodeCache(objects::getRange, 256 << 20);
  private final Map<FileLocation, byte[]> lastPackFiles = new HashMap<>();
  private RootPointer pointer;
  private DataPack pack;
  private int objectCount;
  private long lastTableId;

  TestWarehouse() {
    publish(HeadEditor.createWarehouse(EPOCH, Instant.EPOCH));
    pack = createPack();
  }

  Snapshot getSnapshot() {
    return Snapshot.open(nodes, pointer);
  }

  Table getTable(String name) {
    return getSnapshot().getTable(TableName.parse(name));
  }

  FileLocation getLastFileLocation(String name) {
    return getTable(name)
        .listEntries(Filter.all())
        .getLast()
        .content()
        .findFile()
        .orElseThrow()
        .location();
  }

  /** Creates a table, and its dataset if needed. Each column is a name and a type. */
  void createTable(String name, String columnList, String... primaryKey) {
    createClusteredTable(name, columnList, List.of(), primaryKey);
  }

  /** Columns have ids from 1, in their order. */
  void createClusteredTable(
      String name, String columnList, List<Integer> clusteringIds, String... primaryKey) {
    TableName table = TableName.parse(name);
    if (getSnapshot().findDataset(table.dataset()).isEmpty()) {
      commit(new Change.CreateDataset(table.dataset()));
    }
    List<Column> columns = new ArrayList<>();
    for (String definition : Splitter.on(", ").split(columnList)) {
      int space = definition.lastIndexOf(' ');
      String columnName = definition.substring(0, space);
      columns.add(
          new Column(
              columns.size() + 1,
              columnName,
              parseType(definition.substring(space + 1)),
              !List.of(primaryKey).contains(columnName)));
    }
    List<Integer> keyIds =
        columns.stream().filter(column -> !column.nullable()).map(Column::id).toList();
    commit(
        new Change.CreateTable(
            table, ++lastTableId, TableSchema.create(columns, keyIds, clusteringIds)));
  }

  static ColumnType parseType(String type) {
    return new ResultColumn("", type).findColumnType().orElseThrow();
  }

  /** Creates a policy, or drops it if {@code condition} is null. */
  void editPolicy(String table, String name, String condition) {
    TableTarget target = TableTarget.of(getTable(table));
    commit(new Change.EditPolicy(target.name().dataset(), target, name, condition));
  }

  QueryContext createTenantContext(Snapshot version, Map<String, String> claims) {
    return QueryContext.of(
        version, AccessPolicy.ofTenant(_ -> true, new Tenant(claims, this::getSnapshot)));
  }

  void createView(String name, String sql) {
    commit(new Change.PutView(TableName.parse(name), sql, true));
  }

  void addColumn(String table, String name, String type) {
    TableSchema schema = getTable(table).getSchema();
    Column added = new Column(schema.lastColumnId() + 1, name, parseType(type), true);
    alterTable(table, Stream.concat(schema.columns().stream(), Stream.of(added)).toList());
  }

  void dropColumn(String table, String name) {
    alterTable(
        table,
        getTable(table).getSchema().columns().stream()
            .filter(column -> !column.name().equals(name))
            .toList());
  }

  /** Renames or widens a column. */
  void changeColumn(String table, String name, String newName, String newType) {
    alterTable(
        table,
        getTable(table).getSchema().columns().stream()
            .map(
                column ->
                    column.name().equals(name)
                        ? new Column(column.id(), newName, parseType(newType), column.nullable())
                        : column)
            .toList());
  }

  private void alterTable(String name, List<Column> columns) {
    Table table = getTable(name);
    commit(
        new Change.AlterTable(TableTarget.of(table), table.getSchema().evolve(columns, List.of())));
  }

  static Object[] row(Object... values) {
    return values;
  }

  /** Commits one file. */
  void insert(String table, Object[]... rows) {
    write(table, stageRows(table, List.of(rows)));
  }

  void write(String table, EntryContent... contents) {
    commit(createWrite(table, contents));
  }

  Change createWrite(String table, EntryContent... contents) {
    return new Change.WriteRows(TableTarget.of(getTable(table)), List.of(contents), null);
  }

  EntryContent stageRows(String table, List<Object[]> rows) {
    TableSchema schema = getTable(table).getSchema();
    return new EntryContent.Rows(stageFile(schema, schema.columns(), rows, rows.size()));
  }

  EntryContent bindDelete(QueryEngine engine, String table, String predicate) {
    return new EntryContent.PredicateDelete(
        engine
            .bindPredicate(
                TableName.parse(table), getTable(table).getSchema(), predicate, engine.readClock())
            .orElseThrow());
  }

  /** Stages a delete of keys or, on a table without a key, of whole rows. */
  EntryContent stageEqualityDelete(String table, List<Object[]> rows) {
    TableSchema schema = getTable(table).getSchema();
    return new EntryContent.EqualityDelete(
        stageFile(
            schema,
            schema.hasPrimaryKey() ? schema.getKeyColumns() : schema.columns(),
            rows,
            rows.size()));
  }

  /** Adds a small file to the next commit's pack, or stores a large one as its own object. */
  DataFile stageFile(
      TableSchema schema, List<Column> columns, List<Object[]> rows, int rowGroupRowCount) {
    ParquetEncoder encoder = new ParquetEncoder(columns);
    Lists.partition(rows, rowGroupRowCount).forEach(encoder::writeRowGroup);
    byte[] content = encoder.finish();
    FileLocation location =
        content.length > ParquetTail.MAX_WHOLE_FILE_BYTES
            ? storeLargeFile(content)
            : pack.addFile(content);
    lastPackFiles.put(location, content);
    return new DataFile(
        location,
        rows.size(),
        schema.id(),
        Lists.transform(columns, Column::id),
        List.of(),
        encoder.getBounds());
  }

  /** Stages a file that an unreferenced column makes large, so that DuckDB can read it directly. */
  EntryContent stagePaddedRows(String table, List<Object[]> rows, int rowGroupRowCount) {
    TableSchema schema = getTable(table).getSchema();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.add(new Column(schema.lastColumnId() + 1, "padding", parseType("BLOB"), true));
    byte[] padding = new byte[ParquetTail.MAX_WHOLE_FILE_BYTES];
    new Random(0).nextBytes(padding);
    List<Object[]> paddedRows =
        rows.stream().map(row -> Arrays.copyOf(row, columns.size())).toList();
    paddedRows.getFirst()[columns.size() - 1] = padding;
    return new EntryContent.Rows(stageFile(schema, columns, paddedRows, rowGroupRowCount));
  }

  private FileLocation storeLargeFile(byte[] content) {
    try {
      Path file = Files.write(Files.createTempFile("lockstep", ".parquet"), content);
      try {
        FileLocation location =
            ParquetTail.seal(
                new LocalFile(file, Checksums.computeForFile(file)),
                "data/" + ++objectCount + ".parquet");
        objects.putFileIfAbsent(location.objectKey(), file);
        return location;
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the files staged since the last commit. */
  Map<FileLocation, byte[]> getStagedFiles() {
    return Map.copyOf(lastPackFiles);
  }

  void commit(Change... changes) {
    if (pack.getSize() > 0) {
      objects.putIfAbsent(pack.getObjectKey(), pack.finish(ByteString.EMPTY));
      pack = createPack();
    }
    lastPackFiles.clear();
    HeadEditor editor = HeadEditor.open(nodes, pointer, EPOCH);
    editor.apply(ChangeSet.of(changes), "", Instant.EPOCH);
    publish(editor.seal());
  }

  /**
   * Replaces all entries of a table with one file of its live rows, as {@code engine} reads them.
   */
  void compact(QueryEngine engine, String name) {
    Table table = getTable(name);
    List<FileEntry> entries = table.listEntries(Filter.all());
    if (entries.isEmpty()) {
      return;
    }
    List<Object[]> rows;
    try (InternalSession session =
        engine.openSession(QueryContext.of(getSnapshot(), AccessPolicy.ALLOW_ALL))) {
      rows =
          session.query("FROM " + session.bindLiveRows(table, entries)).readAllRows().stream()
              .map(List::toArray)
              .toList();
    }
    replaceEntries(name, rows.isEmpty() ? List.of() : List.of(stageRows(name, rows)));
  }

  /** Commits a compaction of all entries of a table, whose output is {@code contents}. */
  void replaceEntries(String name, List<EntryContent> contents) {
    Table table = getTable(name);
    commit(
        new Change.Compact(
            TableTarget.of(table),
            pointer.version(),
            Lists.transform(table.listEntries(Filter.all()), FileEntry::getKey),
            contents));
  }

  private DataPack createPack() {
    return new DataPack("data/" + ++objectCount + StagingPrefix.PACK_SUFFIX);
  }

  private void publish(SealedPack sealed) {
    sealed.encodeObjects().forEach(objects::putIfAbsent);
    nodes.add(sealed.getNodes());
    pointer = sealed.getPointer();
  }
}
