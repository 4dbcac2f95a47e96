package dev.lockstep.staging;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.parquet.SmallColumns;
import dev.lockstep.storage.ObjectStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Describes the files that a client staged by their content, with one GET for each. The client's
 * own bounds, key hashes and sizes are never used. See journal/bug-false-staged-bounds.md.
 */
public final class ClientFiles {
  /** Many times the footer of a file that the stager writes. */
  private static final int MAX_TAIL_BYTES = 8 << 20;

  /** Bounds the time for one file. The stager writes statistics in every file with more values. */
  private static final int MAX_DECODED_VALUE_COUNT = 1 << 19;

  /** A column is held as a page, and twice while its buffer grows. */
  private static final int COLUMN_COPY_COUNT = 3;

  private ClientFiles() {}

  /**
   * Returns the description of {@code file}, whose columns {@code schema} has. It declares its heap
   * to the current {@link LoadMemory}.
   *
   * @throws InvalidInputException if the file is malformed or does not fit {@code schema}
   */
  public static StagedFile describeFile(ObjectStore store, TableSchema schema, DataFile file) {
    StoredTail tail = readTail(store, file);
    ParquetFooter footer = tail.parseFooter();
    checkRowCount(file, footer);
    Map<Column, ParquetColumn> columns = mapColumns(schema, file, footer);
    boolean isDecodable =
        file.location().tail() == null
            && file.rowCount() > 0
            && file.rowCount() <= MAX_DECODED_VALUE_COUNT / Math.max(1, columns.size())
            && columns.entrySet().stream()
                .allMatch(entry -> entry.getValue().hasTypeOf(entry.getKey()));
    Optional<StagedFile> decoded =
        isDecodable ? decodeFile(schema, file, tail, footer, columns) : Optional.empty();
    return decoded.isPresent()
        ? decoded.get()
        : describeByBounds(file, footer.computeBounds(columns));
  }

  /** Like {@link #describeFile}, but nothing is known about the values. */
  public static StagedFile describeWithoutSchema(ObjectStore store, DataFile file) {
    checkRowCount(file, readTail(store, file).parseFooter());
    return describeByBounds(file, Bounds.UNKNOWN);
  }

  private static StoredTail readTail(ObjectStore store, DataFile file) {
    long length = StoredTail.getLength(file.location());
    if (length <= 0 || length > Math.min(file.location().length(), MAX_TAIL_BYTES)) {
      throw new InvalidInputException("its tail has the invalid length=" + length);
    }
    return StoredTail.read(store, file.location());
  }

  private static void checkRowCount(DataFile file, ParquetFooter footer) {
    if (file.rowCount() != footer.getRowCount()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "staged file %s is described with rowCount=%d, but has %d rows"
              .formatted(file.location(), file.rowCount(), footer.getRowCount()));
    }
  }

  private static StagedFile describeByBounds(DataFile file, Bounds bounds) {
    return new StagedFile(
        new DataFile(
            file.location(), file.rowCount(), file.schemaId(), file.columnIds(), List.of(), bounds),
        Optional.empty());
  }

  private static Map<Column, ParquetColumn> mapColumns(
      TableSchema schema, DataFile file, ParquetFooter footer) {
    Map<String, ParquetColumn> columnsByName = new HashMap<>();
    footer.getColumns().forEach(column -> columnsByName.put(column.getName(), column));
    Map<Column, ParquetColumn> columns = new LinkedHashMap<>();
    for (Column column : Lists.transform(file.columnIds(), schema::getColumn)) {
      ParquetColumn fileColumn = columnsByName.get(column.getPhysicalName());
      if (fileColumn == null || !AdoptedFile.canHold(fileColumn, column)) {
        throw new InvalidInputException(
            "it has no column '%s' of type %s".formatted(column.getPhysicalName(), column.type()));
      }
      columns.put(column, fileColumn);
    }
    return columns;
  }

  /** Returns empty if the values of a column are too large. */
  private static Optional<StagedFile> decodeFile(
      TableSchema schema,
      DataFile file,
      StoredTail tail,
      ParquetFooter footer,
      Map<Column, ParquetColumn> columns) {
    Map<Integer, ColumnBounds> bounds = new HashMap<>();
    Map<Column, ColumnBuffer> keyBuffers = new LinkedHashMap<>();
    long decodedBytes = 0;
    declareLoad(footer.getUncompressedBytes());
    for (var entry : columns.entrySet()) {
      Column column = entry.getKey();
      Optional<ColumnBuffer> values =
          SmallColumns.decodeColumn(tail.getBytes(), footer, entry.getValue(), column);
      if (values.isEmpty()) {
        return Optional.empty();
      }
      // The footer counts the values of a dictionary once.
      decodedBytes += values.get().getDecodedBytes();
      declareLoad(decodedBytes);
      bounds.put(column.id(), SmallColumns.computeBounds(values.get()));
      if (schema.primaryKey().contains(column.id())) {
        keyBuffers.put(column, values.get());
      }
    }
    return Optional.of(
        new StagedFile(
            describeByBounds(file, new Bounds(bounds)).file().withDecodedBytes(decodedBytes),
            schema.hasPrimaryKey() ? hashUniqueKeys(schema, keyBuffers) : Optional.empty()));
  }

  private static void declareLoad(long decodedBytes) {
    LoadMemory memory = LoadMemory.getCurrent();
    memory.reserveBytes(
        LoadMemory.Purpose.ROW_GROUPS,
        COLUMN_COPY_COUNT * (long) Math.clamp(decodedBytes, 0, SmallColumns.MAX_BYTES));
    if (decodedBytes > RowGroupReader.MAX_SMALL_LOAD_BYTES) {
      memory.markLarge();
    }
  }

  private static Optional<KeyHashes> hashUniqueKeys(
      TableSchema schema, Map<Column, ColumnBuffer> keyBuffers) {
    PrimaryKey primaryKey =
        new PrimaryKey(schema.getKeyColumns(), List.copyOf(keyBuffers.keySet()));
    List<ColumnBuffer> buffers = List.copyOf(keyBuffers.values());
    int rowCount = buffers.getFirst().getRowCount();
    Optional<KeyHashes> keyHashes = primaryKey.hashColumns(buffers);
    // Distinct hashes prove distinct keys.
    if (keyHashes.filter(hashes -> hashes.stream().count() < rowCount).isPresent()
        && primaryKey.deduplicateColumns(buffers).getFirst().getRowCount() < rowCount) {
      throw new InvalidInputException("it holds several rows with one primary key");
    }
    return keyHashes;
  }
}
