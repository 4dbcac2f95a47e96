package dev.lockstep.query.bind;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Table;
import java.util.Optional;

/**
 * How far compaction has aggregated a table's data files for one materialized view. Files that are
 * neither aggregated nor pending are packed, or have too many groups.
 */
record RollupProgress(int fileCount, int aggregatedFileCount, int pendingFileCount) {
  /** Reads the whole file index of {@code table}. */
  static RollupProgress countFiles(Table table, String viewName) {
    long rollupId =
        Iterables.find(table.getSchema().rollups(), rollup -> rollup.viewName().equals(viewName))
            .id();
    int fileCount = 0;
    int aggregatedFileCount = 0;
    int pendingFileCount = 0;
    for (FileEntry entry : table.listEntries(Filter.all())) {
      if (entry.content() instanceof EntryContent.Rows(DataFile file)) {
        Optional<PartialAggregate> partial = file.findPartial(rollupId);
        fileCount++;
        aggregatedFileCount += partial.map(PartialAggregate::file).isPresent() ? 1 : 0;
        pendingFileCount += partial.isEmpty() && !file.location().isPacked() ? 1 : 0;
      }
    }
    return new RollupProgress(fileCount, aggregatedFileCount, pendingFileCount);
  }
}
