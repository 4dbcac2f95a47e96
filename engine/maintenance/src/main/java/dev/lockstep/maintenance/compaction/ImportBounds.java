package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Maps;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.function.Predicate;

/**
 * Erases the values of dropped columns from the bounds of imported files. No rewrite does that,
 * since those files stay as they are.
 */
final class ImportBounds {
  /** Unlike absent bounds, these do not mark the column as unchecked. */
  private static final ColumnBounds UNBOUNDED = ColumnBounds.of(null, null, true);

  private ImportBounds() {}

  /** Lists all imported files of a table that has a dropped column. */
  static List<FileEntry> listOutdatedFiles(Table table, Predicate<FileEntry> isAvailable) {
    TableSchema schema = table.getRewriteSchema();
    if (schema.columns().size() == schema.lastColumnId()) {
      return List.of();
    }
    return table.listEntries(
        summary -> summary.layout().mayHaveImports(),
        entry ->
            !entry.isDelete()
                && !eraseDroppedColumns(entry.content(), schema).equals(entry.content())
                && isAvailable.test(entry),
        CompactionPlan.MAX_INPUT_COUNT);
  }

  /** Returns {@code content}, for an import with values only of the columns of {@code schema}. */
  static EntryContent eraseDroppedColumns(EntryContent content, TableSchema schema) {
    if (!(content instanceof EntryContent.Rows(DataFile file)) || !file.location().isImported()) {
      return content;
    }
    return new EntryContent.Rows(
        file.withBounds(
            new Bounds(
                Maps.transformEntries(
                    file.bounds().columns(),
                    (id, bounds) -> schema.findColumn(id).isPresent() ? bounds : UNBOUNDED))));
  }
}
