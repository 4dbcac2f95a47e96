package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.LayoutSummary;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Plans the leveled merges of a keyed table, which remove replaced rows from large files.
 *
 * <p>The files of a level have disjoint key ranges. Level 1 holds most rows, and each further level
 * at most a third of the bytes of the one below. New rows enter at the top. A file therefore
 * overlaps only a few in the level below, and a merge has a bounded size in a table of any size.
 * Readers rely on none of this.
 */
record KeyLevels(Table table, FileWeights weights, Predicate<FileEntry> isAvailable) {
  private static final int LEVEL_RATIO = 3;

  /** Unsealed files are merged early once they reach this fraction of the files they overlap. */
  private static final int EARLY_MERGE_DIVISOR = 3;

  /** Bounds a merge, in outputs of the largest size, where bounds cannot tell key ranges apart. */
  private static final int MAX_OVERLAP_OUTPUT_COUNT = 6;

  /** The same for a merge of runs. */
  private static final int MAX_ENTRY_OVERLAP_OUTPUT_COUNT = 32;

  private static final int MAX_LISTED_FILE_COUNT = 128;

  Optional<CompactionPlan> findPlan(List<FileEntry> unsealed) {
    LayoutSummary layout = table.findSummary().map(EntrySummary::layout).orElse(null);
    if (layout == null) {
      return Optional.empty();
    }
    int topLevel =
        IntStream.range(1, SortedRuns.LEVEL)
            .filter(level -> layout.getLevelBytes(level) > 0)
            .max()
            .orElse(1);
    SortedRuns sortedRuns = new SortedRuns(table, weights);
    List<FileEntry> runs = sortedRuns.listRuns(isAvailable);
    List<FileEntry> unsorted = sortedRuns.listUnsortedFiles();
    if (sortedRuns.isBulk(unsorted) && runs.size() < SortedRuns.MAX_MERGED_COUNT) {
      // Each task of a merge would read all keys of these files. Seal steps sort the reserved ones.
      return Optional.of(
              weights.takePrefix(
                  unsorted.stream().filter(isAvailable).toList(), weights.getSealWeight()))
          .filter(inputs -> !inputs.isEmpty())
          .map(sortedRuns::createPlan);
    }
    for (int level = 2; level <= topLevel; level++) {
      if (layout.getLevelBytes(level) * LEVEL_RATIO > layout.getLevelBytes(level - 1)) {
        Optional<CompactionPlan> plan = planDescent(level);
        if (plan.isPresent()) {
          return plan;
        }
      }
    }
    return unsealed.isEmpty() && runs.isEmpty()
        ? Optional.empty()
        : planEntry(unsealed, runs, topLevel);
  }

  /** Moves the file of {@code level} that overlaps least for its size into the level below. */
  private Optional<CompactionPlan> planDescent(int level) {
    return listFiles(level, Filter.all()).stream()
        .min(
            Comparator.comparingDouble(
                file ->
                    (double) weights.sumWeights(listOverlap(List.of(file), level - 1))
                        / weights.getWeight(file)))
        .map(List::of)
        .map(files -> createPlan(files, listOverlap(files, level - 1), level - 1));
  }

  private Optional<CompactionPlan> planEntry(
      List<FileEntry> unsealed, List<FileEntry> runs, int topLevel) {
    List<FileEntry> files = new ArrayList<>(runs);
    files.addAll(weights.takePrefix(unsealed, 2 * weights.getMaxOutputWeight()));
    List<FileEntry> overlap = listOverlap(files, topLevel);
    long weight = weights.sumWeights(files);
    long overlapWeight = weights.sumWeights(overlap);
    if (runs.isEmpty()
        && weights.sumWeights(unsealed) < weights.getSealWeight()
        && (overlap.isEmpty() || weight * EARLY_MERGE_DIVISOR < overlapWeight)) {
      return Optional.empty();
    }
    boolean startsLevel =
        overlapWeight
                > Math.min(
                    (LEVEL_RATIO + 1) * Math.max(weight, weights.getSealWeight()),
                    MAX_ENTRY_OVERLAP_OUTPUT_COUNT * weights.getMaxOutputWeight())
            && topLevel + 1 < SortedRuns.LEVEL;
    return Optional.of(
        startsLevel
            ? createPlan(files, List.of(), topLevel + 1)
            : createPlan(files, overlap, topLevel));
  }

  private CompactionPlan createPlan(List<FileEntry> files, List<FileEntry> overlap, int level) {
    List<FileEntry> inputs = new ArrayList<>(files);
    // Oldest first, so that a truncated overlap loses its replaced rows in turns.
    inputs.addAll(
        weights.takePrefix(
            overlap,
            Math.max(
                MAX_OVERLAP_OUTPUT_COUNT * weights.getMaxOutputWeight(),
                (LEVEL_RATIO + 1) * weights.sumWeights(files))));
    return new CompactionPlan(table, inputs, chooseOutput(inputs), level);
  }

  private CompactionPlan.Output chooseOutput(List<FileEntry> inputs) {
    FileEntry first = inputs.getFirst();
    if (inputs.size() == 1
        && first.isCompacted()
        && FileWeights.getFile(first).level() != SortedRuns.LEVEL) {
      return CompactionPlan.Output.INPUT_IF_LIVE;
    }
    return weights.sumWeights(inputs) > weights.getMaxOutputWeight()
        ? CompactionPlan.Output.KEY_RANGES
        : CompactionPlan.Output.STANDALONE;
  }

  private List<FileEntry> listOverlap(List<FileEntry> files, int level) {
    return listFiles(level, createKeyFilter(table.getSchema(), files));
  }

  private List<FileEntry> listFiles(int level, Filter filter) {
    return table.listEntries(
        summary -> summary.layout().getLevelBytes(level) > 0 && filter.mayMatch(summary.bounds()),
        entry ->
            !entry.isDelete()
                && entry.isCompacted()
                && FileWeights.getFile(entry).level() == level
                && entry.content().mayMatch(filter)
                && isAvailable.test(entry),
        MAX_LISTED_FILE_COUNT);
  }

  /**
   * Returns whether a later upsert may have replaced a row that the vector of {@code file} lacks.
   */
  static boolean mayHaveReplacedRows(Table table, FileEntry file) {
    TableSchema schema = table.getSchema();
    if (!schema.hasPrimaryKey()) {
      return false;
    }
    Filter keys = createKeyFilter(schema, List.of(file));
    return !table
        .listEntries(
            summary -> keys.mayMatch(summary.bounds()),
            entry ->
                !entry.isDelete()
                    && MergeRule.canRemoveRows(schema, entry, file.sequence())
                    && entry.content().mayMatch(keys),
            1)
        .isEmpty();
  }

  /** Returns a filter that every key of {@code files} satisfies. */
  static Filter createKeyFilter(TableSchema schema, List<FileEntry> files) {
    return Bounds.unionAll(Lists.transform(files, file -> file.content().getBounds()))
        .toFilter(schema.primaryKey());
  }
}
