package dev.lockstep.staging;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ColumnCopier;
import dev.lockstep.parquet.read.ColumnInspector;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.parquet.write.UniqueKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks {@code columns} of a client's file, one at a time. Each method declares its heap to the
 * current {@link LoadMemory}, and throws {@link InvalidInputException} for an invalid value.
 *
 * @param downloader makes chunks readable from {@code source}
 */
record StagedColumns(
    TableSchema schema,
    BiFunction<Object, Column, Object> converter,
    ByteSource source,
    Consumer<List<ChunkLocation>> downloader,
    ParquetFooter footer,
    Map<Column, ParquetColumn> columns) {
  /** Checks the constraints, and returns the bounds of the columns that this decodes. */
  Map<Integer, ColumnBounds> inspectRequiredColumns() {
    List<Column> required = columns.keySet().stream().filter(this::isRequired).toList();
    Map<Integer, ColumnBounds> bounds = inspectColumns(required);
    required.stream()
        .filter(column -> !bounds.containsKey(column.id()))
        .forEach(column -> createInspector(column).visitValues(_ -> {}));
    if (schema.hasPrimaryKey()) {
      checkUniqueKeys();
    }
    return bounds;
  }

  /** Skips a chunk above the writers' limit, as clients of earlier releases can write. */
  Map<Integer, ColumnBounds> inspectOptionalColumns() {
    return inspectColumns(
        columns.keySet().stream()
            .filter(column -> !isRequired(column))
            .filter(
                column ->
                    streamChunks(column)
                        .allMatch(chunk -> chunk.uncompressedLength() <= RowGroupLimits.MAX_BYTES))
            .toList());
  }

  /** Returns whether {@code bounds}, which cover all columns, allow each value. */
  boolean areValuesWithin(Bounds bounds) {
    List<Column> inspected = List.copyOf(columns.keySet());
    prepareColumns(inspected);
    return inspected.stream()
        .allMatch(
            column ->
                createInspector(column)
                    .areValuesWithin(requireNonNull(bounds.findColumn(column.id()))));
  }

  void checkUniqueKeys() {
    List<Column> keyColumns = schema.getKeyColumns();
    declareLoad(keyColumns, footer.getRowCount() * UniqueKeys.BYTES_PER_ROW);
    if (!UniqueKeys.areUnique(
        keyColumns.stream().map(this::createInspector).toList(),
        Math.toIntExact(footer.getRowCount()))) {
      throw new InvalidInputException("it holds several rows with one primary key");
    }
  }

  ColumnInspector createInspector(Column column) {
    ParquetColumn fileColumn = getFileColumn(column);
    if (fileColumn.hasTypeOf(column) && !column.type().isNested()) {
      return new ColumnInspector(
          source, footer, fileColumn, column, ColumnCopier.getIdentityConverter(column));
    }
    return new ColumnInspector(
        source, footer, fileColumn, column, value -> converter.apply(value, column));
  }

  /** Returns whether only the values of {@code column} show that it meets its constraints. */
  private boolean isRequired(Column column) {
    return schema.primaryKey().contains(column.id())
        || (schema.findMaxFuture().isPresent()
            && schema.properties().latestByColumnId() == column.id())
        || column.role() == Column.Role.MAP_KEY
        || (!column.nullable() && !getFileColumn(column).isRequired());
  }

  private ParquetColumn getFileColumn(Column column) {
    return requireNonNull(columns.get(column));
  }

  private void prepareColumns(List<Column> inspected) {
    downloader.accept(inspected.stream().flatMap(this::streamChunks).toList());
    declareLoad(inspected, /* retainedBytes= */ 0);
  }

  private Map<Integer, ColumnBounds> inspectColumns(List<Column> inspected) {
    prepareColumns(inspected);
    Map<Integer, ColumnBounds> bounds = new HashMap<>();
    for (Column column : inspected) {
      createInspector(column).inspectValues().ifPresent(found -> bounds.put(column.id(), found));
    }
    return bounds;
  }

  private void declareLoad(List<Column> decoded, long retainedBytes) {
    LoadMemory memory = LoadMemory.getCurrent();
    memory.checkActive();
    long decodedBytes = 0;
    for (Column column : decoded) {
      memory.reserveBytes(
          LoadMemory.Purpose.INPUT, retainedBytes + createInspector(column).measureHeapBytes());
      decodedBytes +=
          Math.max(
              footer.getRowCount() * DataFile.BYTES_PER_VALUE,
              streamChunks(column).mapToLong(ChunkLocation::uncompressedLength).sum());
    }
    if (decodedBytes > RowGroupReader.MAX_SMALL_LOAD_BYTES) {
      memory.markLarge();
    }
  }

  private Stream<ChunkLocation> streamChunks(Column column) {
    return footer.getRowGroups().stream()
        .map(rowGroup -> ChunkLocation.of(rowGroup, getFileColumn(column)));
  }
}
