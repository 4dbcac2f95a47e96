package dev.lockstep.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** What a commit records about a Parquet file that another writer produced for a table. */
record AdoptedFile(
    long rowCount,
    long nullCount,
    List<Integer> columnIds,
    Bounds bounds,
    Optional<KeyHashes> keyHashes) {
  static AdoptedFile inspect(TableSchema schema, Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ParquetFooter footer = ParquetFooter.read(channel);
      Map<String, Column> columnsByName =
          Maps.uniqueIndex(schema.columns(), Column::getPhysicalName);
      Map<Column, ParquetColumn> columns = new LinkedHashMap<>();
      for (ParquetColumn fileColumn : footer.getColumns()) {
        Column column = columnsByName.get(fileColumn.getName());
        if (column == null || !canHold(fileColumn, column)) {
          throw new IllegalArgumentException(
              "column %s of %s does not match schema %s".formatted(fileColumn, file, schema));
        }
        // No statistics count the NULLs of a nested column, so its writer has checked them.
        if (!column.nullable()
            && !fileColumn.needsAssembly()
            && footer.computeBounds(fileColumn, column.type()).hasNulls()) {
          throw InvalidInputException.forNullValue(column);
        }
        columns.put(column, fileColumn);
      }
      return new AdoptedFile(
          footer.getRowCount(),
          countNulls(footer),
          columns.keySet().stream().map(Column::id).toList(),
          footer.computeBounds(columns),
          hashKeys(schema.getKeyColumns(), columns, footer, channel));
    }
  }

  private static long countNulls(ParquetFooter footer) {
    long nullCount = 0;
    for (RowGroup rowGroup : footer.getRowGroups()) {
      for (ParquetColumn column : footer.getColumns()) {
        Statistics statistics =
            column.needsAssembly() ? null : column.getChunk(rowGroup).getStatistics();
        nullCount += statistics == null ? 0 : statistics.getNull_count();
      }
    }
    return nullCount;
  }

  /** Compaction may write JSON as text. */
  static boolean canHold(ParquetColumn fileColumn, Column column) {
    return fileColumn.hasNestingOf(column)
        && fileColumn.canCastTo(
            column
                .type()
                .mapScalars(
                    type -> type.kind() == TypeKind.JSON ? ColumnType.of(TypeKind.VARCHAR) : type));
  }

  private static Optional<KeyHashes> hashKeys(
      List<Column> keyColumns,
      Map<Column, ParquetColumn> columns,
      ParquetFooter footer,
      FileChannel channel)
      throws IOException {
    if (keyColumns.isEmpty()
        || !columns.keySet().containsAll(keyColumns)
        || footer.getRowCount() > KeyHashes.MAX_COUNT) {
      return Optional.empty();
    }
    ParquetDecoder decoder =
        new ParquetDecoder(
            channel,
            footer,
            keyColumns.stream().map(column -> requireNonNull(columns.get(column))).toList());
    List<@Nullable Object[]> keys = new ArrayList<>();
    LoadMemory memory = LoadMemory.getCurrent();
    long keyBytes = 0;
    for (@Nullable Object[] key = decoder.readRow(); key != null; key = decoder.readRow()) {
      keyBytes += RowReader.measureRow(key);
      memory.reserveBytes(LoadMemory.Purpose.ROW_GROUPS, keyBytes);
      keys.add(key);
    }
    return new PrimaryKey(keyColumns, keyColumns).hashKeys(keys);
  }
}
