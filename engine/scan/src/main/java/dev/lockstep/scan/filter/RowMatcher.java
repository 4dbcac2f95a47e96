package dev.lockstep.scan.filter;

import dev.lockstep.scan.column.PackedCodes;

/** A filter that is bound to the columns of one segment. Not thread-safe. */
public interface RowMatcher {
  /** Returns false only if no row matches in a group of {@link PackedCodes#GROUP_BLOCKS} blocks. */
  boolean mayMatchGroup(int group);

  /** Returns the mask of the matching rows among the {@code candidates} of one block. */
  long matchBlock(int block, long candidates);

  /** Matches every row, or none. */
  enum Constant implements RowMatcher {
    ALL,
    NONE;

    @Override
    public boolean mayMatchGroup(int group) {
      return this == ALL;
    }

    @Override
    public long matchBlock(int block, long candidates) {
      return this == ALL ? candidates : 0;
    }
  }
}
