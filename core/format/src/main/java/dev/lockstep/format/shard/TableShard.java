package dev.lockstep.format.shard;

import dev.lockstep.format.filter.Filter;

/** The rows of a table whose column {@code columnId} has one of {@code keys}. */
public record TableShard(int columnId, KeyRanges keys) {
  public static final TableShard WHOLE = new TableShard(0, KeyRanges.ALL);

  public boolean isWhole() {
    return columnId == 0;
  }

  public boolean isEmpty() {
    return keys.ranges().isEmpty();
  }

  public Filter toFilter() {
    return keys.toFilter(columnId);
  }

  /** Returns true only if this has every row of {@code filter}. */
  public boolean coversFilter(Filter filter) {
    return isWhole() || keys.coversFilter(filter, columnId);
  }

  public boolean enclosesShard(TableShard other) {
    return isWhole() || (columnId == other.columnId && keys.enclosesRanges(other.keys));
  }
}
