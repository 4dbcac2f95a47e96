package dev.lockstep.scan.table;

import dev.lockstep.scan.file.BoundsSource;

/** A part of a table: a subtree of its file index, a file or a segment. */
sealed interface Split extends BoundsSource permits Subtree, ScanEntry, SegmentSplit {
  /** Returns the number of rows before filters and deletes. */
  long getRowCount();

  /** Returns false if {@link #getRowCount} is only an estimate, which is then positive. */
  boolean hasExactRowCount();
}
