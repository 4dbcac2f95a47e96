package dev.lockstep.scan;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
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
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEncoding;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.write.BatchWriter;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The versions of one table in an in-memory store. Rows have canonical Java values. */
final class TableHistory {
  static final TableName NAME = new TableName("fleet", "events");

  final InMemoryObjectStore objects = new InMemoryObjectStore();
  final Map<FileLocation, byte[]> smallFiles = new HashMap<>();
  private final NodeCache nodes = new NodeCache(objects::getRange, 256 << 20);
  private DataPack pack = new DataPack("data/0" + StagingPrefix.PACK_SUFFIX);
  private SealedPack head = HeadEditor.createWarehouse(1, Instant.EPOCH);
  int minPaddedRowCount = Integer.MAX_VALUE;
  boolean packsSmallFiles = true;
  private int objectCount;

  /**
   * The columns have the ids 1, 2 and so on, and the first {@code keyCount} are the primary key.
   */
  void createTable(int keyCount, List<ColumnType> types) {
    List<Column> columns =
        IntStream.rangeClosed(1, types.size())
            .mapToObj(id -> new Column(id, "column" + id, types.get(id - 1), id > keyCount))
            .toList();
    List<Integer> key = IntStream.rangeClosed(1, keyCount).boxed().toList();
    createTable(TableSchema.create(columns, key, List.of()));
  }

  void createTable(TableSchema schema) {
    storeHead();
    commit(new Change.CreateDataset(NAME.dataset()), new Change.CreateTable(NAME, 1, schema));
  }

  Snapshot getSnapshot() {
    return Snapshot.open(nodes, head.getPointer());
  }

  Table getTable() {
    return getSnapshot().getTable(NAME);
  }

  /** Returns the table as a node without cached metadata reads it from {@code store}. */
  Table openColdTable(ObjectStore store) {
    return Snapshot.open(new NodeCache(store::getRange, 256 << 20), head.getPointer())
        .getTable(NAME);
  }

  List<Column> getColumns() {
    return getTable().getSchema().columns();
  }

  EntryContent stageRows(List<Object[]> rows, int rowGroupSize) {
    // About half of the small writes of every test are batches.
    boolean isBatch =
        packsSmallFiles
            && rows.size() <= Math.min(rowGroupSize, minPaddedRowCount - 1)
            && rows.size() % 2 == 1;
    List<ColumnBuffer> buffers = isBatch ? createBuffers(rows) : List.of();
    return new EntryContent.Rows(
        isBatch && BatchWriter.canEncode(buffers)
            ? stageBatch(buffers)
            : stageFile(getColumns(), rows, rowGroupSize));
  }

  private List<ColumnBuffer> createBuffers(List<Object[]> rows) {
    List<ColumnBuffer> buffers =
        getColumns().stream().map(column -> new ColumnBuffer(column, rows.size())).toList();
    for (Object[] row : rows) {
      IntStream.range(0, buffers.size()).forEach(index -> buffers.get(index).addObject(row[index]));
    }
    return buffers;
  }

  private DataFile stageBatch(List<ColumnBuffer> buffers) {
    BatchWriter batch = new BatchWriter(buffers);
    return new DataFile(
            storeContent(batch.toByteArray()),
            buffers.getFirst().getRowCount(),
            1,
            Lists.transform(getColumns(), Column::id),
            List.of(),
            batch.getBounds())
        .toBuilder()
            .setEncoding(FileEncoding.BATCH)
            .setDecodedBytes(batch.getDecodedBytes())
            .build();
  }

  DataFile stageFile(List<Column> columns, List<Object[]> rows, int rowGroupSize) {
    ParquetEncoder encoder = new ParquetEncoder(columns);
    Lists.partition(rows, rowGroupSize).forEach(encoder::writeRowGroup);
    List<Integer> columnIds = columns.stream().map(Column::id).toList();
    byte[] content = encoder.finish();
    return new DataFile(
            storeContent(rows.size() >= minPaddedRowCount ? padFile(content) : content),
            rows.size(),
            1,
            columnIds,
            List.of(),
            encoder.getBounds())
        .withDecodedBytes(encoder.getDecodedBytes());
  }

  DataFile stageVector(DataFile file, RoaringBitmap positions) {
    FileLocation location = pack.addFile(DeletionVector.encodePositions(positions));
    return file.toBuilder()
        .setDeletionVector(new DeletionVector(location, positions.getCardinality(), 0, 0, 0))
        .build();
  }

  /** Inserts zeros before the footer, so that the file is read in ranges. */
  private static byte[] padFile(byte[] content) {
    int bodyLength = content.length - ParquetFooter.getTailLength(content, content.length);
    return Bytes.concat(
        Arrays.copyOf(content, bodyLength),
        new byte[ParquetTail.MAX_WHOLE_FILE_BYTES],
        Arrays.copyOfRange(content, bodyLength, content.length));
  }

  private FileLocation storeContent(byte[] content) {
    if (packsSmallFiles && content.length <= ParquetTail.MAX_WHOLE_FILE_BYTES) {
      FileLocation location = pack.addFile(content);
      smallFiles.put(location, content);
      return location;
    }
    try {
      LocalFile file = LocalFile.write(Files.createTempFile("scan", ".parquet"), content);
      FileLocation location = ParquetTail.seal(file, "data/" + ++objectCount + ".parquet");
      objects.putFileIfAbsent(location.objectKey(), file.path());
      Files.delete(file.path());
      return location;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Change createWrite(List<EntryContent> contents) {
    return new Change.WriteRows(TableTarget.of(getTable()), contents, null);
  }

  void writeEntries(EntryContent... contents) {
    commit(createWrite(List.of(contents)));
  }

  EntryContent createDelete(Filter filter) {
    return new EntryContent.PredicateDelete(RowPredicate.of(filter, getTable().getSchema()));
  }

  /** Returns a compaction of the current version, which can be committed later. */
  Change createCompaction(List<FileEntry> inputs, List<EntryContent> outputs) {
    return new Change.Compact(
        TableTarget.of(getTable()),
        getSnapshot().getVersion(),
        inputs.stream().map(FileEntry::getKey).toList(),
        outputs);
  }

  void uploadStagedFiles() {
    if (pack.getSize() > 0) {
      objects.putIfAbsent(pack.getObjectKey(), pack.finish(ByteString.EMPTY));
      pack = new DataPack("data/" + ++objectCount + StagingPrefix.PACK_SUFFIX);
    }
  }

  void commit(Change... changes) {
    uploadStagedFiles();
    HeadEditor editor = HeadEditor.open(nodes, head.getPointer(), 1);
    editor.apply(ChangeSet.of(changes), "", Instant.EPOCH);
    head = editor.seal();
    storeHead();
  }

  private void storeHead() {
    nodes.add(head.getNodes());
    head.encodeObjects().forEach(objects::putIfAbsent);
  }
}
