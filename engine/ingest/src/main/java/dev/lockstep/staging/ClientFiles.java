package dev.lockstep.staging;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LoadQueue;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.SmallColumns;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Describes the files that a client staged by their content. The client's own bounds, key hashes
 * and sizes are never used. Thread-safe. See journal/bugs/malformed-large-staged-file.md.
 */
public final class ClientFiles {
  /** Many times the footer of a file that the stager writes. */
  private static final int MAX_TAIL_BYTES = 8 << 20;

  /** Bounds the time for one file. The stager writes statistics in every file with more values. */
  private static final int MAX_DECODED_VALUE_COUNT = 1 << 19;

  /** A column is held as a page, and twice while its buffer grows. */
  private static final int COLUMN_COPY_COUNT = 3;

  private final ObjectStore store;
  private final Path scratchDirectory;
  private final LoadQueue loadQueue;
  private final BiFunction<Object, Column, Object> converter;
  private final Runnable checkpoint;
  private final BooleanSupplier hasDeadlinePassed;

  /**
   * Creates the describer for one table in one request.
   *
   * @param converter converts a value that was staged before its column was widened
   * @param checkpoint throws if the request was cancelled
   * @param hasDeadlinePassed once true, only the required columns of a file are decoded
   */
  public ClientFiles(
      ObjectStore store,
      Path scratchDirectory,
      LoadQueue loadQueue,
      BiFunction<Object, Column, Object> converter,
      Runnable checkpoint,
      BooleanSupplier hasDeadlinePassed) {
    this.store = store;
    this.scratchDirectory = scratchDirectory;
    this.loadQueue = loadQueue;
    this.converter = converter;
    this.checkpoint = checkpoint;
    this.hasDeadlinePassed = hasDeadlinePassed;
  }

  private static final class DeadlineException extends RuntimeException {}

  /**
   * Returns the description of {@code file}, whose columns {@code schema} has. A column has no
   * bounds if it was not decoded, or if its statistics are false.
   *
   * @param tailReader reads the tail of {@code file}
   * @throws InvalidInputException if the file is malformed or does not fit {@code schema}
   */
  public StagedFile describeFile(
      TableSchema schema, DataFile file, Supplier<StoredTail> tailReader) {
    StagedFile described = describeContent(schema, file, readTail(file, tailReader));
    return new StagedFile(
        WideBounds.omitRareBounds(schema, described.file()), described.keyHashes());
  }

  private StagedFile describeContent(TableSchema schema, DataFile file, StoredTail tail) {
    ParquetFooter footer = tail.parseFooter();
    checkRowCount(file, footer);
    Map<Column, ParquetColumn> columns = mapColumns(schema, file, footer);
    if (file.rowCount() == 0) {
      return describeByBounds(file, Bounds.UNKNOWN);
    }
    if (file.location().tail() != null) {
      return describeLargeFile(schema, file, tail, footer, columns);
    }
    StagedColumns content =
        new StagedColumns(
            schema, converter, ByteSource.ofRange(tail.getBytes(), 0), _ -> {}, footer, columns);
    boolean isDecodable =
        !hasDeadlinePassed.getAsBoolean()
            && footer.getRowGroups().size() == 1
            && file.rowCount() <= MAX_DECODED_VALUE_COUNT / Math.max(1, columns.size())
            && columns.entrySet().stream()
                .allMatch(entry -> entry.getValue().hasTypeOf(entry.getKey()));
    Optional<StagedFile> decoded =
        isDecodable
            ? loadQueue.runLoad(
                checkpoint, () -> decodeFile(schema, file, tail, footer, columns, content))
            : Optional.empty();
    return decoded.isPresent() ? decoded.get() : describeByBounds(file, inspectColumns(content));
  }

  private StagedFile describeLargeFile(
      TableSchema schema,
      DataFile file,
      StoredTail tail,
      ParquetFooter footer,
      Map<Column, ParquetColumn> columns) {
    try (DownloadedChunks chunks =
        new DownloadedChunks(store, file.location(), tail, scratchDirectory)) {
      StagedColumns content =
          new StagedColumns(
              schema, converter, chunks.getSource(), chunks::downloadChunks, footer, columns);
      return describeByBounds(file, inspectColumns(content));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot check staged file " + file.location(), e);
    }
  }

  private Bounds inspectColumns(StagedColumns content) {
    Map<Integer, ColumnBounds> bounds =
        new HashMap<>(loadQueue.runLoad(checkpoint, content::inspectRequiredColumns));
    try {
      bounds.putAll(loadQueue.runLoad(this::checkDeadline, content::inspectOptionalColumns));
    } catch (DeadlineException _) {
      // The client's request timeout is near. Compaction computes the missing bounds.
    }
    return new Bounds(bounds);
  }

  private void checkDeadline() {
    checkpoint.run();
    if (hasDeadlinePassed.getAsBoolean()) {
      throw new DeadlineException();
    }
  }

  /** Like {@link #describeFile}, but nothing is known about the values. */
  public StagedFile describeWithoutSchema(DataFile file, Supplier<StoredTail> tailReader) {
    checkRowCount(file, readTail(file, tailReader).parseFooter());
    return describeByBounds(file, Bounds.UNKNOWN);
  }

  private static StoredTail readTail(DataFile file, Supplier<StoredTail> tailReader) {
    long length = StoredTail.getLength(file.location());
    if (length <= 0 || length > Math.min(file.location().length(), MAX_TAIL_BYTES)) {
      throw new InvalidInputException("its tail has the invalid length=" + length);
    }
    return tailReader.get();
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
      if (column.parent() != null && !file.columnIds().contains(column.parent().id())) {
        throw new InvalidInputException(
            "it has the field '%s', but not its column".formatted(column.name()));
      }
      columns.put(column, fileColumn);
    }
    return columns;
  }

  /** Returns empty if the values of a column are too large, or if its statistics are false. */
  private static Optional<StagedFile> decodeFile(
      TableSchema schema,
      DataFile file,
      StoredTail tail,
      ParquetFooter footer,
      Map<Column, ParquetColumn> columns,
      StagedColumns content) {
    Map<Integer, ColumnBounds> bounds = new HashMap<>();
    Map<Column, ColumnBuffer> keyBuffers = new LinkedHashMap<>();
    long decodedBytes = 0;
    long nullCount = 0;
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
      nullCount += values.get().getNullCount();
      declareLoad(decodedBytes);
      ColumnBounds actual = SmallColumns.computeBounds(values.get());
      if (!content
          .createInspector(column)
          .hasValidStatistics(footer.getRowGroups().getFirst(), actual)) {
        return Optional.empty();
      }
      bounds.put(column.id(), actual);
      if (schema.primaryKey().contains(column.id())) {
        keyBuffers.put(column, values.get());
      }
    }
    return Optional.of(
        new StagedFile(
            describeByBounds(file, new Bounds(bounds)).file().toBuilder()
                .setDecodedBytes(decodedBytes)
                .setNullCount(nullCount)
                .build(),
            schema.hasPrimaryKey()
                ? hashUniqueKeys(schema, keyBuffers, content)
                : Optional.empty()));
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
      TableSchema schema, Map<Column, ColumnBuffer> keyBuffers, StagedColumns content) {
    PrimaryKey primaryKey =
        new PrimaryKey(schema.getKeyColumns(), List.copyOf(keyBuffers.keySet()));
    List<ColumnBuffer> buffers = List.copyOf(keyBuffers.values());
    int rowCount = buffers.getFirst().getRowCount();
    Optional<KeyHashes> keyHashes = primaryKey.hashColumns(buffers);
    // Distinct hashes prove distinct keys.
    if (keyHashes.filter(hashes -> hashes.stream().count() == rowCount).isEmpty()) {
      content.checkUniqueKeys();
    }
    return keyHashes;
  }
}
