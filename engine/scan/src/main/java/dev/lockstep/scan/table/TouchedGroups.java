package dev.lockstep.scan.table;

import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.RowMatcher;
import java.util.Map;

/**
 * Divides a file between its partial aggregates and its rows, which stand for the groups that a
 * pending delete may touch.
 *
 * @param filtersByEntryId selects these groups, by the columns that they share with their rows
 * @param keepsMatches true for the scan of the rows, and false for that of the partial aggregates
 */
record TouchedGroups(
    ScanContext context, Map<Long, CompiledFilter> filtersByEntryId, boolean keepsMatches)
    implements RowExclusion {
  @Override
  public RowSet addExcludedRows(ScanEntry entry, Segment segment, RowSet deletedRows) {
    CompiledFilter filter = filtersByEntryId.get(entry.getEntry().id());
    if (filter == null) {
      return deletedRows;
    }
    RowMatcher matcher = filter.bindSegment(context, segment);
    RowSet.Builder excluded = new RowSet.Builder(deletedRows, segment.getRowCount());
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < segment.getRowCount(); block++) {
      long rows = RowSet.getFullMask(block, segment.getRowCount());
      long matches = matcher.matchBlock(block, rows);
      excluded.addRows(block, keepsMatches ? rows & ~matches : matches);
    }
    return excluded.build();
  }

  @Override
  public boolean excludesAllRows(ScanEntry entry, Segment segment) {
    CompiledFilter filter = filtersByEntryId.get(entry.getEntry().id());
    return filter != null && keepsMatches && !filter.mayMatch(segment);
  }
}
