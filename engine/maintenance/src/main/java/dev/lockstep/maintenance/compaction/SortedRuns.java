package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;

/**
 * Plans the first pass over a bulk load with random keys: each stretch of its files becomes one run
 * that is sorted by key. The tasks of the merge that follows then read only their own part of each
 * run, so the load costs two passes however large it is. See journal/key-index.md.
 */
record SortedRuns(Table table, FileWeights weights) {
  /** The {@link DataFile#level} of a run. */
  static final int LEVEL = DataFile.MAX_LEVEL;

  /** A task reads about one row group of each run beyond its own rows. */
  static final int ROW_GROUP_ROW_COUNT = 16_384;

  /** The most runs of one merge, whose inputs take scratch disk. */
  static final int MAX_MERGED_COUNT = 64;

  /** A smaller backlog costs less when each task of a merge reads all of it. */
  private static final int MIN_BULK_RUN_COUNT = 6;

  static boolean isRun(TableSchema schema, int level) {
    return schema.hasPrimaryKey() && level == LEVEL;
  }

  List<FileEntry> listRuns(Predicate<FileEntry> filter) {
    return table.listEntries(
        summary -> summary.layout().getLevelBytes(LEVEL) > 0,
        entry ->
            !entry.isDelete() && FileWeights.getFile(entry).level() == LEVEL && filter.test(entry),
        MAX_MERGED_COUNT);
  }

  /** Returns, oldest first, the files that are due to become runs. Without a bulk load, none is. */
  List<FileEntry> listUnsortedFiles() {
    List<FileEntry> files =
        table.listEntries(
            summary -> summary.minFileBytes() != Long.MAX_VALUE,
            this::isUnsorted,
            2 * BacklogThrottle.MAX_BACKLOG);
    return !files.isEmpty()
            && isBulk(Iterables.concat(files, listRuns(_ -> true)))
            && hasRandomKeys(files)
        ? files.stream().sorted(Comparator.comparingLong(FileEntry::position)).toList()
        : List.of();
  }

  boolean isLoading() {
    return isBulk(Iterables.concat(listUnsortedFiles(), listRuns(_ -> true)));
  }

  private boolean isUnsorted(FileEntry entry) {
    return !entry.isDelete()
        && FileWeights.getFile(entry).level() == 0
        && FileWeights.getFile(entry).findImportUri().isEmpty()
        && !(entry.isCompacted() && weights.isSmall(entry));
  }

  boolean isBulk(Iterable<FileEntry> files) {
    return Streams.stream(files).mapToLong(weights::getWeight).sum()
        >= MIN_BULK_RUN_COUNT * weights.getSealWeight();
  }

  /** Files that arrive in the order of their keys merge cheaply as they are. */
  private boolean hasRandomKeys(List<FileEntry> files) {
    Filter keys =
        KeyLevels.createKeyFilter(table.getSchema(), List.of(files.get(files.size() / 2)));
    return 2 * files.stream().filter(file -> file.content().mayMatch(keys)).count() > files.size();
  }

  CompactionPlan createPlan(List<FileEntry> inputs) {
    return new CompactionPlan(
        truncateTable(inputs),
        List.of(
            new CompactionPlan.Merge(
                inputs,
                CompactionPlan.Output.STANDALONE,
                LEVEL,
                OutputRanges.listRangeColumns(table.getSchema()))));
  }

  /**
   * Omits the versions after {@code inputs}, so that the run is not compared with the rest of the
   * load. Their keys still replace its rows later, unless compaction has given rows of the kept
   * versions a later sequence: the run would then be taken for newer than those.
   */
  private Table truncateTable(List<FileEntry> inputs) {
    LongSummaryStatistics sequences =
        inputs.stream().mapToLong(FileEntry::sequence).summaryStatistics();
    long lastSequence = Sequences.getEndOfVersion(Sequences.getVersion(sequences.getMax()));
    Filter keys = KeyLevels.createKeyFilter(table.getSchema(), inputs);
    boolean hidesKeys =
        !table
            .listEntries(
                summary -> keys.mayMatch(summary.bounds()),
                entry ->
                    entry.sequence() > lastSequence
                        && entry.writeSequence() <= lastSequence
                        && MergeRule.canRemoveRows(table.getSchema(), entry, sequences.getMin())
                        && entry.content().mayMatch(keys),
                /* limit= */ 1)
            .isEmpty();
    return hidesKeys ? table : table.truncateAfter(lastSequence);
  }
}
