package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkArgument;

/** Sequence numbers, which order entries by version and then by their index in the commit. */
public final class Sequences {
  private static final int INDEX_BITS = 20;

  /** The most entries that one commit can add to one table. */
  public static final int MAX_ENTRIES_PER_COMMIT = (1 << INDEX_BITS) - 1;

  private Sequences() {}

  public static long of(long version, int index) {
    checkArgument(
        index >= 0 && index < MAX_ENTRIES_PER_COMMIT, "entry index=%s is out of range", index);
    return version << INDEX_BITS | index;
  }

  /** Returns a sequence after every entry of {@code version} and before every later one. */
  public static long getEndOfVersion(long version) {
    return version << INDEX_BITS | MAX_ENTRIES_PER_COMMIT;
  }

  public static long getVersion(long sequence) {
    return sequence >>> INDEX_BITS;
  }
}
