package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.LayoutSummary;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The meaning of {@link DataFile#level} in an unkeyed table. Each of three series has every third
 * level: the rows of dense time ranges, their earlier outliers, and their later ones. A file moves
 * up within its series. See journal/tiers.md.
 */
final class HistoryLevels {
  /** Sealed files of a dense time range, with all keys. */
  static final int SEALED = 1;

  /** Outliers that are too few for a sealed file. */
  static final int EARLIER = DataFile.LATE_ROWS_LEVEL;

  static final int LATER = 3;

  private static final int SERIES_COUNT = 3;

  /** The most files of a key that one merge combines. */
  static final int MAX_FAN_IN = 16;

  /** By tier, the fewest. Each tier writes a row once more. */
  private static final List<Integer> FAN_INS = List.of(4, 6, 10, 16);

  /**
   * By tier, the time range from which the fewest suffice, at the default size of files. A fast
   * table needs larger partitions from the same tiers, and its recent files are in the caches.
   */
  private static final List<Duration> MIN_TIME_SPANS =
      List.of(Duration.ofMinutes(10), Duration.ofHours(2), Duration.ofDays(1), Duration.ZERO);

  /** The tiers share the 20 low bits of a position. */
  private static final int POSITION_BITS_PER_TIER = 5;

  /** The levels that tier merges read, lowest tier first. */
  static final List<Integer> MERGED_LEVELS =
      IntStream.rangeClosed(SEALED, FAN_INS.size() * SERIES_COUNT)
          .filter(level -> !isUnsealedOutliers(level))
          .boxed()
          .toList();

  private HistoryLevels() {}

  static boolean isUnsealedOutliers(int level) {
    return level == EARLIER || level == LATER;
  }

  /** Returns whether files of {@code level} are sealed, and not yet divided by key. */
  static boolean isFirstTier(int level) {
    return level > 0 && getTier(level) == 0 && !isUnsealedOutliers(level);
  }

  /** Returns the number of tier merges that lead to {@code level}. */
  static int getTier(int level) {
    int rank = (level - 1) / SERIES_COUNT;
    return isDense(level) ? rank : Math.max(0, rank - 1);
  }

  static boolean isDense(int level) {
    return isSameSeries(level, SEALED);
  }

  static boolean hasOutliers(LayoutSummary layout) {
    return IntStream.rangeClosed(1, layout.levelBytes().length())
        .anyMatch(level -> !isDense(level) && layout.getLevelBytes(level) > 0);
  }

  static boolean isSameSeries(int level, int otherLevel) {
    return level % SERIES_COUNT == otherLevel % SERIES_COUNT;
  }

  static int getNextLevel(int level) {
    return level + SERIES_COUNT;
  }

  /** Returns the level of the same series that no merge reads. */
  static int getLastLevel(int level) {
    return FAN_INS.size() * SERIES_COUNT + (level - 1) % SERIES_COUNT + 1;
  }

  static Duration getMinTimeSpan(int level, FileWeights weights) {
    return MIN_TIME_SPANS
        .get(getTier(level))
        .multipliedBy(weights.getMaxOutputWeight())
        .dividedBy(DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES);
  }

  static int getMinFanIn(int level) {
    return FAN_INS.get(getTier(level));
  }

  /**
   * Returns the distance between the positions of the files that a merge of {@code level} writes.
   */
  static int getPositionStride(int level) {
    return 1 << (POSITION_BITS_PER_TIER * (FAN_INS.size() - 1 - getTier(level)));
  }
}
