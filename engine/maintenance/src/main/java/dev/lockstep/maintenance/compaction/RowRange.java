package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.FileEntry;
import java.util.List;

/**
 * The rows of a merge that become one file, unless they are far more than estimated.
 *
 * @param slices disjoint, and in the order of the file
 * @param level the {@link DataFile#level} of the file
 * @param inputs the inputs that the slices select from, or empty for all
 */
record RowRange(List<Slice> slices, int level, List<FileEntry> inputs) {
  RowRange(List<Slice> slices, int level) {
    this(slices, level, List.of());
  }

  /**
   * The rows that are sorted in memory at once.
   *
   * @param rowShare an estimate of their share of the rows of the inputs
   */
  record Slice(Filter filter, double rowShare) {}
}
