package dev.lockstep.query.scan;

import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;

/** The data and delta files of a table, and the rows in its data files before deletes. */
public record TableTotals(long fileCount, long rowCount) {
  public static TableTotals compute(Table table) {
    int predicateDeleteCount =
        table
            .listEntries(
                summary -> summary.deleteCount() > 0,
                entry -> entry.content() instanceof EntryContent.PredicateDelete,
                Integer.MAX_VALUE)
            .size();
    return table
        .findSummary()
        .map(
            summary ->
                new TableTotals(summary.entryCount() - predicateDeleteCount, summary.rowCount()))
        .orElse(new TableTotals(0, 0));
  }
}
