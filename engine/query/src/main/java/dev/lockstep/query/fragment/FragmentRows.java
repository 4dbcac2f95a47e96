package dev.lockstep.query.fragment;

import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.scan.FileSlice;
import java.util.List;

/** The part of the divided table that one fragment reads. */
public sealed interface FragmentRows {
  /** The rows of a shard, which its node reads as for any statement. */
  record Keys(RowPredicate range) implements FragmentRows {}

  /**
   * The rows of some files.
   *
   * @param reusesResults whether the result of each slice may be cached
   */
  record Files(List<FileSlice> slices, boolean reusesResults) implements FragmentRows {}
}
