package dev.lockstep.storage;

import java.util.function.Supplier;

/**
 * Marks the reads that fill the cache of a scan. They yield to commits and their compaction, in the
 * client and in the bundled store. See journal/miss-priority.md.
 */
public final class CacheMisses {
  private static final ScopedValue<Boolean> IS_MISS = ScopedValue.newInstance();

  private CacheMisses() {}

  /** Returns the result of {@code read}, whose requests on this thread are cache misses. */
  public static <T> T runAsMiss(Supplier<T> read) {
    return ScopedValue.where(IS_MISS, true).call(read::get);
  }

  public static boolean isCurrentReadMiss() {
    return IS_MISS.isBound();
  }
}
