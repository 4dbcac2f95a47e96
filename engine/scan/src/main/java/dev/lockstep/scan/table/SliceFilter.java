package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.scan.file.Segment;
import java.util.Collection;
import java.util.List;

/** The slices that a scan reads of the files that it does not read whole. Immutable. */
final class SliceFilter {
  static final SliceFilter WHOLE_FILES = new SliceFilter(List.of());

  private final ListMultimap<Long, FileSlice> slicesByEntryId;

  /** The slices of one file must have the same count. */
  SliceFilter(Collection<FileSlice> slices) {
    this.slicesByEntryId = Multimaps.index(slices, FileSlice::entryId);
  }

  List<FileSlice> listSlices(ScanEntry file) {
    return slicesByEntryId.get(file.getEntry().id());
  }

  /** Returns whether {@code split} is a file of which the scan omits some row groups. */
  boolean isDivided(Split split) {
    if (slicesByEntryId.isEmpty() || !(split instanceof ScanEntry file)) {
      return false;
    }
    List<FileSlice> slices = listSlices(file);
    return !slices.isEmpty() && slices.size() < slices.getFirst().count();
  }

  boolean excludesSplit(Split split) {
    if (!(split instanceof SegmentSplit(ScanEntry file, Segment segment)) || !isDivided(file)) {
      return false;
    }
    List<FileSlice> slices = listSlices(file);
    int index = findIndex(file, segment, slices.getFirst().count());
    return !Iterables.any(slices, slice -> slice.index() == index);
  }

  /** Uses the start of the row group, since its segments depend on the node's heap. */
  static int findIndex(ScanEntry file, Segment segment, int sliceCount) {
    return (int)
        Math.min(sliceCount - 1, segment.getRowGroupPosition() * sliceCount / file.getRowCount());
  }
}
