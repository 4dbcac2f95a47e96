package dev.lockstep.format.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Identifies the file from which each row was imported, so that the check for a repeated import
 * gives the same answer before and after compaction.
 */
public final class ImportIds {
  /**
   * A hidden column, which is NULL for a row that was not imported. Only rewrites of imported rows
   * store it. Its id is below the range that Iceberg reserves.
   */
  public static final Column COLUMN =
      new Column(2_000_000_000, "lockstep\0import_id", ColumnType.of(TypeKind.BIGINT), true);

  private ImportIds() {}

  public static long computeId(String uri) {
    return Hashing.sha256().hashString(uri, UTF_8).asLong();
  }

  /** Returns a superset of the values of {@link #COLUMN} in the files of {@code entries}. */
  public static List<Long> listIds(Collection<FileEntry> entries) {
    return entries.stream()
        .flatMap(entry -> entry.content().findFile().stream())
        .flatMap(
            file ->
                Stream.concat(
                    file.findImportUri().map(ImportIds::computeId).stream(),
                    file.importIds().stream()))
        .distinct()
        .toList();
  }

  /** Returns {@code schema}, with {@link #COLUMN} if {@code entries} may have an imported row. */
  public static TableSchema extendSchema(TableSchema schema, Collection<FileEntry> entries) {
    return listIds(entries).isEmpty() ? schema : schema.appendHiddenColumns(List.of(COLUMN));
  }
}
