package dev.lockstep.commit.outcome;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The 36-bit hash prefixes of the keys of one run, or of a power of two of them.
 *
 * <p>An entry is a prefix followed by the index of its run. Its leading bits select a partition, so
 * it still has 36 bits there: merging changes neither the size nor the false-positive rate, which
 * is one in a million per full run. See journal/outcome-filters.md.
 *
 * @param partitions as many as the runs that this filter can cover
 */
record PrefixFilter(long firstRunId, List<EliasFanoSet> partitions) implements RunFilter {
  private static final long VALUE_MASK = (1L << EliasFanoSet.VALUE_BITS) - 1;

  /** Returns the stored form of the filter of one run. */
  static EliasFanoSet collectPrefixes(List<KeyOutcome> outcomes) {
    return EliasFanoSet.create(
        outcomes.stream().mapToLong(outcome -> getPrefix(outcome.keyHash())));
  }

  /** Merges the prefixes of up to 64 consecutive {@code runs}. */
  static PrefixFilter mergeRuns(long firstRunId, List<EliasFanoSet> runs) {
    int runBits = IntMath.log2(runs.size(), RoundingMode.CEILING);
    long prefixesPerPartition = 1L << (EliasFanoSet.VALUE_BITS - runBits);
    List<EliasFanoSet> partitions = new ArrayList<>();
    for (long start = 0; start <= VALUE_MASK; start += prefixesPerPartition) {
      LongStream.Builder entries = LongStream.builder();
      for (int index = 0; index < runs.size(); index++) {
        EliasFanoSet.Cursor cursor = runs.get(index).openCursor(start);
        for (long prefix = cursor.readNext();
            prefix < start + prefixesPerPartition;
            prefix = cursor.readNext()) {
          entries.add(((prefix << runBits) | index) & VALUE_MASK);
        }
      }
      partitions.add(EliasFanoSet.create(entries.build()));
    }
    return new PrefixFilter(firstRunId, List.copyOf(partitions));
  }

  @Override
  public long findRuns(KeyHash keyHash) {
    long firstEntry = getPrefix(keyHash) * partitions.size();
    long start = firstEntry & VALUE_MASK;
    EliasFanoSet.Cursor cursor =
        partitions.get((int) (firstEntry >>> EliasFanoSet.VALUE_BITS)).openCursor(start);
    long runMask = 0;
    for (long entry = cursor.readNext();
        entry < start + partitions.size();
        entry = cursor.readNext()) {
      runMask |= 1L << (entry - start);
    }
    return runMask;
  }

  private static long getPrefix(KeyHash keyHash) {
    return keyHash.high() >>> (Long.SIZE - EliasFanoSet.VALUE_BITS);
  }
}
