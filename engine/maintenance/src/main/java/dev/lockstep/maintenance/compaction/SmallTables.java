package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;

/**
 * Recognizes a table whose files together are not yet one large file. Between full rounds, it needs
 * no seal, major or tier step.
 */
final class SmallTables {
  /** The weight of a value, if its string is short. */
  private static final int WEIGHT_PER_VALUE = 2;

  private SmallTables() {}

  static boolean isSmall(Table table, FileWeights weights) {
    TableSchema schema = table.getSchema();
    if (!schema.rollups().isEmpty()) {
      return false;
    }
    EntrySummary index =
        TableManifest.FILE_INDEX
            .findSummary(table.getReader(), table.getManifest().index())
            .orElse(null);
    long weight = 0;
    if (index != null) {
      if (index.deleteCount() > 0
          || index.layout().mayHaveImports()
          || !index.layout().levelBytes().isEmpty()) {
        return false;
      }
      weight =
          Math.max(
              index.byteCount(), index.rowCount() * schema.columns().size() * WEIGHT_PER_VALUE);
    }
    for (FileEntry entry : table.readUnindexedEntries()) {
      boolean isSmall =
          switch (entry.content()) {
            case EntryContent.Rows(DataFile file) -> file.level() == 0 && weights.isSmall(entry);
            case EntryContent.EqualityDelete _ -> weights.isSmall(entry);
            case EntryContent.PredicateDelete(RowPredicate predicate) -> !predicate.isLarge();
          };
      if (!isSmall) {
        return false;
      }
      weight += entry.content().findFile().isPresent() ? weights.getWeight(entry) : 0;
    }
    return weight < weights.getLargeWeight();
  }
}
