package dev.lockstep.iceberg.export;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.metadata.LeafSource;
import dev.lockstep.parquet.metadata.NestedSchema;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.format.Encoding;

/**
 * Finds the warehouse's standalone files that Iceberg readers would misread. Blocking and
 * thread-safe.
 */
final class FileChecker {
  private static final int MAX_CONCURRENT_READS = 32;
  private static final int MAX_CACHED_FILE_COUNT = 100_000;
  private static final Set<TypeKind> INTEGER_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

  private record Check(FileLocation location, List<Column> columns) {}

  private final ObjectStore store;

  /** Files are immutable, so later exports of a table read only the footers of its new files. */
  private final Cache<Check, Boolean> results =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_FILE_COUNT).build();

  FileChecker(ObjectStore store) {
    this.store = store;
  }

  /** Returns the ids of the {@code entries} that must be rewritten because of their content. */
  Set<Long> findMisreadEntries(TableSchema schema, List<FileEntry> entries) {
    List<FileEntry> candidates =
        entries.stream()
            .filter(
                entry ->
                    entry.content() instanceof EntryContent.Rows(DataFile file)
                        && !file.location().isImported()
                        && !file.location().isPacked())
            .toList();
    Set<Long> entryIds = new HashSet<>();
    for (List<FileEntry> batch : Lists.partition(candidates, MAX_CONCURRENT_READS)) {
      Futures.mapConcurrently(
              batch,
              entry ->
                  Optional.of(entry)
                      .filter(_ -> isMisread(schema, entry.content().findFile().orElseThrow())),
              Futures.VIRTUAL_THREADS)
          .forEach(misread -> misread.map(FileEntry::id).ifPresent(entryIds::add));
    }
    return entryIds;
  }

  private boolean isMisread(TableSchema schema, DataFile file) {
    Check check = new Check(file.location(), schema.columns());
    Boolean isMisread = results.getIfPresent(check);
    if (isMisread == null) {
      ParquetFooter footer = StoredTail.read(store, file.location()).parseFooter();
      isMisread =
          hasForeignColumn(schema, file, footer)
              || hasDeltaEncoding(footer)
              || WidenedColumns.isAffected(schema, file, footer)
              || hidesNegativeZero(schema, file, footer);
      results.put(check, isMisread);
    }
    return isMisread;
  }

  /**
   * A client can stage any file. Lockstep reads the columns of its description, by name and with a
   * cast. Iceberg readers take every column by its field id, and convert few types.
   */
  private static boolean hasForeignColumn(TableSchema schema, DataFile file, ParquetFooter footer) {
    for (ParquetColumn fileColumn : footer.getColumns()) {
      int id = fileColumn.getElement().getField_id();
      if (!file.columnIds().contains(id)
          || !fileColumn.getName().equals(Column.getPhysicalName(id))
          || schema.columns().stream()
              .anyMatch(
                  column ->
                      column.id() == id
                          && !(fileColumn.hasNestingOf(column)
                              && hasOwnType(fileColumn, column)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether Lockstep may have written this type, perhaps before a column was widened. */
  private static boolean hasOwnType(ParquetColumn fileColumn, Column column) {
    LeafSource source = fileColumn.getLeafSource();
    if (source != null && source.needsAssembly()) {
      return source.role() == Column.Role.STRUCT_PRESENCE
          || hasOwnType(source.stored(), NestedSchema.getElementColumn(column));
    }
    if (!INTEGER_KINDS.contains(column.type().kind())) {
      return fileColumn.hasTypeOf(column);
    }
    return INTEGER_KINDS.stream()
        .map(kind -> new Column(column.id(), column.name(), ColumnType.of(kind), column.nullable()))
        .anyMatch(fileColumn::hasTypeOf);
  }

  /** Spark's Iceberg reader fails on it before Iceberg 1.10. */
  private static boolean hasDeltaEncoding(ParquetFooter footer) {
    return footer.getRowGroups().stream()
        .flatMap(rowGroup -> footer.getColumns().stream().map(column -> column.getChunk(rowGroup)))
        .anyMatch(
            chunk -> requireNonNull(chunk.getEncodings()).contains(Encoding.DELTA_BINARY_PACKED));
  }

  private boolean hidesNegativeZero(TableSchema schema, DataFile file, ParquetFooter footer) {
    return NegativeZeros.mayBeSkipped(
        schema,
        file,
        footer,
        (offset, length) -> store.getRange(file.location().objectKey(), offset, length));
  }
}
