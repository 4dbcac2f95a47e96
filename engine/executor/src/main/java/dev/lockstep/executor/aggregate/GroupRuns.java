package dev.lockstep.executor.aggregate;

import java.util.Arrays;

/**
 * Finds consecutive rows of one group, as clustered tables have them. Adding such rows one by one
 * would make each wait for the store of the previous one.
 */
final class GroupRuns {
  private static final int MIN_ROW_COUNT = 64;
  private static final int SAMPLE_COUNT = 16;
  private static final int MIN_MATCH_COUNT = 11;

  private GroupRuns() {}

  /** Returns whether a sample shows that most rows are in runs. */
  static boolean hasLongRuns(int[] groups, int start, int end) {
    if (end - start < MIN_ROW_COUNT) {
      return false;
    }
    int stride = (end - start) / SAMPLE_COUNT;
    int matchCount = 0;
    for (int i = 0, row = start; i < SAMPLE_COUNT; i++, row += stride) {
      int group = groups[row];
      matchCount +=
          ((group ^ groups[row + 1]) | (group ^ groups[row + 2]) | (group ^ groups[row + 3])) == 0
              ? 1
              : 0;
    }
    return matchCount >= MIN_MATCH_COUNT;
  }

  /** Returns the first row after {@code start} that has another group, or else {@code end}. */
  static int findRunEnd(int[] groups, int start, int end) {
    int index = Arrays.mismatch(groups, start, end - 1, groups, start + 1, end);
    return index < 0 ? end : start + index + 1;
  }
}
