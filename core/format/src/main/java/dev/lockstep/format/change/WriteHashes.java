package dev.lockstep.format.change;

import dev.lockstep.format.filter.KeyHashes;
import org.jspecify.annotations.Nullable;

/**
 * What the sequencer's memory has on a recent write, beyond its stored metadata. Null is unknown.
 * See journal/conflict-hints.md.
 *
 * @param values covers every file of the write
 * @param deletedKeys covers the primary keys of the rows that its predicates delete, except rows of
 *     the same commit
 */
public record WriteHashes(@Nullable ColumnHashes values, @Nullable KeyHashes deletedKeys) {
  public static final WriteHashes UNKNOWN = new WriteHashes(null, null);

  public long getHeapBytes() {
    long hashCount =
        (values == null ? 0L : values.hashes().countHashes())
            + (deletedKeys == null ? 0 : deletedKeys.countHashes());
    return Integer.BYTES * hashCount;
  }
}
