package dev.lockstep.iceberg.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Finds the standalone files that Iceberg readers would misread. Blocking and thread-safe. */
final class FileChecker {
  private static final int MAX_CONCURRENT_READS = 32;
  private static final int MAX_CACHED_FILE_COUNT = 100_000;

  /** Iceberg readers escape any other column name before they compare it. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z_]\\w*");

  /** PyIceberg takes these for the end of a location's path. */
  private static final CharMatcher URI_DELIMITERS = CharMatcher.anyOf("#?");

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
                        && needsCheck(schema, file))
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

  private static boolean needsCheck(TableSchema schema, DataFile file) {
    return file.location().isImported()
        || (!file.location().isPacked()
            && (WidenedColumns.mayBeAffected(schema, file)
                || schema.columns().stream()
                    .anyMatch(column -> NegativeZeros.mayHoldZero(column, file.bounds()))));
  }

  private boolean isMisread(TableSchema schema, DataFile file) {
    // An imported object can be imported again with other column ids, so it is not cached.
    if (file.location().isImported()) {
      ParquetFooter footer = readFooter(file.location());
      return URI_DELIMITERS.matchesAnyOf(file.location().objectKey())
          || !footer.getColumns().stream().allMatch(column -> isMappable(schema, file, column))
          || !RecordedArrowTypes.areSupported(footer)
          || hasRunLengthBooleans(footer)
          || hidesNegativeZero(schema, file, footer);
    }
    Check check = new Check(file.location(), schema.columns());
    Boolean isMisread = results.getIfPresent(check);
    if (isMisread == null) {
      ParquetFooter footer = readFooter(file.location());
      isMisread =
          WidenedColumns.isAffected(schema, file, footer)
              || hidesNegativeZero(schema, file, footer);
      results.put(check, isMisread);
    }
    return isMisread;
  }

  /** Spark's vectorized reader accepts only PLAIN, but version 2 data pages use RLE. */
  @SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
  private static boolean hasRunLengthBooleans(ParquetFooter footer) {
    return footer.getColumns().stream()
        .filter(column -> column.getElement().getType() == Type.BOOLEAN)
        .flatMap(column -> footer.getRowGroups().stream().map(column::getChunk))
        // Every chunk lists RLE, for its definition levels.
        .anyMatch(chunk -> !chunk.getEncodings().contains(Encoding.PLAIN));
  }

  private boolean hidesNegativeZero(TableSchema schema, DataFile file, ParquetFooter footer) {
    return NegativeZeros.mayBeSkipped(
        schema,
        file,
        footer,
        (offset, length) -> store.getRange(file.location().objectKey(), offset, length));
  }

  /**
   * Returns whether a mapping of the current column names suits an imported file. Lockstep matches
   * names in any letter case, ignores field ids and casts types; Iceberg does none of these.
   */
  private static boolean isMappable(TableSchema schema, DataFile file, ParquetColumn fileColumn) {
    String name = fileColumn.getName();
    return !fileColumn.getElement().isSetField_id()
        && PLAIN_NAME.matcher(name).matches()
        && schema
            .findColumn(name)
            .filter(column -> column.name().equals(name) && fileColumn.hasTypeOf(column))
            // PyIceberg fails on the Arrow extension type that pyarrow records for JSON.
            .filter(column -> column.type().kind() != TypeKind.JSON)
            // After a rename or a drop, the name may belong to another column than at the import.
            .flatMap(column -> file.findColumnName(column.id()))
            .filter(name::equals)
            .isPresent();
  }

  private ParquetFooter readFooter(FileLocation location) {
    return StoredTail.read(store, location).parseFooter();
  }
}
