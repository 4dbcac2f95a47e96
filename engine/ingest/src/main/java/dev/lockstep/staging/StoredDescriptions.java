package dev.lockstep.staging;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.parquet.SmallColumns;
import dev.lockstep.storage.ObjectStore;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Checks the description of a stored file, which an earlier release took from a client. */
public final class StoredDescriptions {
  private StoredDescriptions() {}

  /**
   * Returns the row count of {@code file} if its footer, or for a small file its values, contradict
   * its description. It makes one GET.
   */
  public static OptionalLong findTrueRowCount(
      ObjectStore store, TableSchema schema, DataFile file) {
    StoredTail tail = StoredTail.read(store, file.location());
    ParquetFooter footer = tail.parseFooter();
    boolean isFalse =
        footer.getRowCount() != file.rowCount()
            || (file.rowCount() > 0
                && schema.columns().stream()
                    .anyMatch(column -> hasFalseBounds(file, tail, footer, column)));
    return isFalse ? OptionalLong.of(footer.getRowCount()) : OptionalLong.empty();
  }

  private static boolean hasFalseBounds(
      DataFile file, StoredTail tail, ParquetFooter footer, Column column) {
    ColumnBounds stored = file.bounds().selectColumn(column.id()).findColumn(column.id());
    Optional<ParquetColumn> fileColumn =
        footer.getColumns().stream()
            .filter(found -> found.getName().equals(column.getPhysicalName()))
            .filter(found -> AdoptedFile.canHold(found, column))
            .findFirst();
    if (stored == null || fileColumn.isEmpty()) {
      return false;
    }
    Optional<ColumnBounds> decoded = decodeBounds(file, tail, footer, fileColumn.get(), column);
    return contradicts(
        decoded.isPresent() ? decoded.get() : footer.computeBounds(fileColumn.get(), column.type()),
        stored);
  }

  /** Returns empty unless the column is small. A small file may have no statistics. */
  private static Optional<ColumnBounds> decodeBounds(
      DataFile file,
      StoredTail tail,
      ParquetFooter footer,
      ParquetColumn fileColumn,
      Column column) {
    if (file.location().tail() != null
        || file.rowCount() > ClientFiles.MAX_DECODED_VALUE_COUNT / footer.getColumns().size()
        || !fileColumn.hasTypeOf(column)) {
      return Optional.empty();
    }
    try {
      return SmallColumns.decodeColumn(tail.getBytes(), footer, fileColumn, column)
          .map(SmallColumns::computeBounds);
    } catch (InvalidInputException _) {
      // Earlier releases wrote pages beyond this decoder's limit.
      return Optional.empty();
    }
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
        || isLess(truncated.max(), actual.max())
        || (!stored.values().isEmpty() && !stored.values().containsAll(actual.values()));
  }

  private static boolean isLess(@Nullable Value first, @Nullable Value second) {
    return first != null && second != null && first.compareTo(second) < 0;
  }
}
