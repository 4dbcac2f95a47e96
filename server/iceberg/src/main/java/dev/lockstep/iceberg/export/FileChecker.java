package dev.lockstep.iceberg.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the warehouse's standalone files that Iceberg readers would misread. Blocking and
 * thread-safe.
 */
final class FileChecker {
  private static final int MAX_CONCURRENT_READS = 32;
  private static final int MAX_CACHED_FILE_COUNT = 100_000;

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
    return !file.location().isImported()
        && !file.location().isPacked()
        && (WidenedColumns.mayBeAffected(schema, file)
            || schema.columns().stream()
                .anyMatch(column -> NegativeZeros.mayHoldZero(column, file.bounds())));
  }

  private boolean isMisread(TableSchema schema, DataFile file) {
    Check check = new Check(file.location(), schema.columns());
    Boolean isMisread = results.getIfPresent(check);
    if (isMisread == null) {
      ParquetFooter footer = StoredTail.read(store, file.location()).parseFooter();
      isMisread =
          WidenedColumns.isAffected(schema, file, footer)
              || hidesNegativeZero(schema, file, footer);
      results.put(check, isMisread);
    }
    return isMisread;
  }

  private boolean hidesNegativeZero(TableSchema schema, DataFile file, ParquetFooter footer) {
    return NegativeZeros.mayBeSkipped(
        schema,
        file,
        footer,
        (offset, length) -> store.getRange(file.location().objectKey(), offset, length));
  }
}
