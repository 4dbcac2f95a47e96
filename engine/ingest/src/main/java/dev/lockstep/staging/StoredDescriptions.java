package dev.lockstep.staging;

import dev.lockstep.common.LoadQueue;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks the descriptions of stored files of one table, which an earlier release took from a
 * client. See journal/bugs/stored-false-value-list.md.
 *
 * @param converter converts a value that was stored before its column was widened
 */
public record StoredDescriptions(
    ObjectStore store,
    Path scratchDirectory,
    LoadQueue loadQueue,
    TableSchema schema,
    BiFunction<Object, Column, Object> converter) {
  /**
   * Returns the row count of {@code file} if it has no bounds, or if its footer or values
   * contradict its description.
   */
  public OptionalLong findTrueRowCount(DataFile file) {
    StoredTail tail = StoredTail.read(store, file.location());
    ParquetFooter footer = tail.parseFooter();
    boolean isFalse =
        footer.getRowCount() != file.rowCount()
            || (file.rowCount() > 0
                && (file.bounds().isUnknown() || hasFalseBounds(file, tail, footer)));
    return isFalse ? OptionalLong.of(footer.getRowCount()) : OptionalLong.empty();
  }

  private boolean hasFalseBounds(DataFile file, StoredTail tail, ParquetFooter footer) {
    Map<Column, ParquetColumn> decodedColumns = new LinkedHashMap<>();
    for (Column column : schema.columns()) {
      ColumnBounds stored = file.bounds().decodeColumn(column.id());
      Optional<ParquetColumn> fileColumn =
          footer.getColumns().stream()
              .filter(found -> found.getName().equals(column.getPhysicalName()))
              .filter(found -> AdoptedFile.canHold(found, column))
              .findFirst();
      if (stored == null || fileColumn.isEmpty()) {
        continue;
      }
      ColumnBounds declared = footer.computeBounds(fileColumn.get(), column.type());
      if (contradicts(declared, stored)) {
        return true;
      }
      // Each process repeats the check, so it must not download all of a bulk load.
      if (file.location().tail() == null
          || !stored.values().isEmpty()
          || (!footer.isFromOwnEncoder() && !stored.union(declared).equals(stored))) {
        decodedColumns.put(column, fileColumn.get());
      }
    }
    try {
      return !decodedColumns.isEmpty()
          && !areValuesWithinBounds(file, tail, footer, decodedColumns);
    } catch (InvalidInputException _) {
      // Earlier releases wrote pages beyond this decoder's limit.
      return false;
    }
  }

  private boolean areValuesWithinBounds(
      DataFile file, StoredTail tail, ParquetFooter footer, Map<Column, ParquetColumn> columns) {
    if (file.location().tail() == null) {
      ByteSource source = ByteSource.ofRange(tail.getBytes(), 0);
      return runCheck(file, new StagedColumns(schema, converter, source, _ -> {}, footer, columns));
    }
    try (DownloadedChunks chunks =
        new DownloadedChunks(store, file.location(), tail, scratchDirectory)) {
      return runCheck(
          file,
          new StagedColumns(
              schema, converter, chunks.getSource(), chunks::downloadChunks, footer, columns));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot check stored file " + file.location(), e);
    }
  }

  private boolean runCheck(DataFile file, StagedColumns content) {
    return loadQueue.runLoad(() -> {}, () -> content.areValuesWithin(file.bounds()));
  }

  /** An unknown part of {@code actual} contradicts nothing, so that no intact file is rewritten. */
  private static boolean contradicts(ColumnBounds actual, ColumnBounds stored) {
    if (actual.min() == null && actual.max() == null) {
      return actual.onlyNulls() && !stored.hasNulls();
    }
    // The extremes of actual may be truncated.
    ColumnBounds truncated = ColumnBounds.of(stored.min(), stored.max(), stored.hasNulls());
    return stored.onlyNulls()
        || (actual.hasNulls() && !stored.hasNulls())
        || isLess(actual.min(), truncated.min())
        || isLess(truncated.max(), actual.max());
  }

  private static boolean isLess(@Nullable Value first, @Nullable Value second) {
    return first != null && second != null && first.compareTo(second) < 0;
  }
}
