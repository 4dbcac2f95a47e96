package dev.lockstep.scan.table;

import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.Segment;

/** Omits live rows from the scans of one {@link TableView}. No result of it is cached. */
interface RowExclusion {
  /** Returns {@code deletedRows} and the rows of {@code segment} that scans omit. It may block. */
  RowSet addExcludedRows(ScanEntry entry, Segment segment, RowSet deletedRows);

  /** Returns true only if scans omit every row of {@code segment}. */
  default boolean excludesAllRows(ScanEntry entry, Segment segment) {
    return false;
  }
}
