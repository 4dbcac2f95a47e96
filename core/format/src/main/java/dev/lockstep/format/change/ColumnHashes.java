package dev.lockstep.format.change;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import java.util.Optional;

/** The hashes of all values other than NULL that some files have in one column. */
public record ColumnHashes(int columnId, KeyHashes hashes) {
  /** Returns false only if no row of the files satisfies {@code filter}. */
  public boolean mayMatch(Filter filter) {
    return ValueHashes.findHashes(filter, columnId).map(hashes::intersects).orElse(true);
  }

  /** Returns empty for another column, or for too many hashes. */
  public Optional<ColumnHashes> union(ColumnHashes other) {
    return columnId == other.columnId
        ? hashes.union(other.hashes).map(united -> new ColumnHashes(columnId, united))
        : Optional.empty();
  }
}
