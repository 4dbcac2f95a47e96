package dev.lockstep.commit.outcome;

/** Tells which of up to 64 consecutive runs may hold a key. Immutable. */
sealed interface RunFilter permits BloomFilter, PrefixFilter {
  long firstRunId();

  /**
   * Returns a mask in which bit {@code i} is set if run {@code firstRunId + i} may hold the key.
   */
  long findRuns(KeyHash keyHash);
}
