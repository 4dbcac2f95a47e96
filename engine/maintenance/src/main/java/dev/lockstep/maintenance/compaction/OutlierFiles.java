package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.CompactionPlan.Output;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans the merges of an unkeyed table's files of {@link RowTimes outliers}. Earlier and later
 * outliers have a level each, because a file with both would span the present. Once a level has
 * enough rows for a sealed file, they are sealed into a series of their own. It reads metadata
 * only. See journal/time-outliers.md.
 *
 * @param isAvailable whether a file may be an input now
 */
record OutlierFiles(Table table, FileWeights weights, Predicate<FileEntry> isAvailable) {

  /** A merge of two would cost a step for each seal, and each more costs most reports a file. */
  private static final int MIN_INPUT_COUNT = 3;

  /** Returns how many of {@code files} hold outliers. A keyed table has other levels. */
  static long countFiles(Table table, List<DataFile> files) {
    return table.getSchema().hasPrimaryKey()
        ? 0
        : files.stream().filter(file -> HistoryLevels.isUnsealedOutliers(file.level())).count();
  }

  Optional<CompactionPlan> findPlan() {
    return table.getSchema().hasPrimaryKey()
        ? Optional.empty()
        : Stream.of(HistoryLevels.EARLIER, HistoryLevels.LATER)
            .flatMap(level -> findPlan(level).stream())
            .findFirst();
  }

  private Optional<CompactionPlan> findPlan(int level) {
    Predicate<EntrySummary> hasLevel = summary -> summary.layout().getLevelBytes(level) > 0;
    List<FileEntry> files =
        table.listEntries(
            hasLevel,
            entry ->
                !entry.isDelete()
                    && FileWeights.getFile(entry).level() == level
                    && isAvailable.test(entry),
            CompactionPlan.MAX_INPUT_COUNT);
    if (weights.sumWeights(files) >= weights.getSealWeight()) {
      List<FileEntry> oldestFirst =
          files.stream().sorted(Comparator.comparingLong(FileEntry::position)).toList();
      List<FileEntry> inputs = weights.takePrefix(oldestFirst, weights.getMaxOutputWeight());
      return Optional.of(
          new CompactionPlan(table, inputs, Output.STANDALONE, HistoryLevels.getNextLevel(level)));
    }
    List<FileEntry> largestFirst =
        files.stream().sorted(Comparator.comparingLong(weights::getWeight).reversed()).toList();
    // A ratio below the number of newer files lets equal files merge although their sizes vary.
    int start = weights.findMergeStart(largestFirst, _ -> MIN_INPUT_COUNT - 2);
    return Optional.of(largestFirst.subList(start, files.size()))
        .filter(run -> run.size() >= MIN_INPUT_COUNT)
        .map(run -> new CompactionPlan(table, run, Output.STANDALONE, level));
  }
}
