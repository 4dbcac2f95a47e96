package dev.lockstep.scan.table;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.scan.file.Segment;
import org.jspecify.annotations.Nullable;

/** A segment of the file of {@code entry}. */
record SegmentSplit(ScanEntry entry, Segment segment) implements Split {
  @Override
  public @Nullable ColumnBounds findBounds(int columnId) {
    return segment.findBounds(columnId);
  }

  @Override
  public long getRowCount() {
    return segment.getRowCount();
  }

  @Override
  public boolean hasExactRowCount() {
    return true;
  }
}
