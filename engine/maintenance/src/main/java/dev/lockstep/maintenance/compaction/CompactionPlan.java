package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.RunningJobs;
import java.util.List;
import java.util.stream.Stream;

/**
 * One step in the compaction of a table.
 *
 * @param retiredDeletes deletes that no file needs after this step
 * @param movedDeletes packed deletes that get their own objects
 */
record CompactionPlan(
    Table table, List<Merge> merges, List<FileEntry> retiredDeletes, List<FileEntry> movedDeletes) {
  /** Keeps the change set, and the sequencer's time to apply it, small. */
  static final int MAX_INPUT_COUNT = 1_024;

  /** What takes the place of the inputs. */
  enum Output {
    /** Files that may share a pack, because they will soon be merged again. */
    PACKED,
    /** Files with their own objects. */
    STANDALONE,
    /** Files with their own objects and disjoint key ranges, each written by a task. */
    KEY_RANGES,
    /** The only input itself if all its rows are live, and otherwise as {@link #STANDALONE}. */
    INPUT_IF_LIVE,
    /** The only input with all its rows and pending deletes, but new partial aggregates. */
    AGGREGATED_INPUT,
    /** Each input itself, with a deletion vector of the rows that are not live. */
    MARKED_INPUTS,
    /** The rows of the only input that took effect, at its sequence. */
    RESOLVED_INPUT,
    /** Nothing, because the metadata proves that no row is live. */
    NONE
  }

  /**
   * Replaces {@code inputs} with their live rows.
   *
   * @param level the {@link DataFile#level} of the outputs
   * @param sortColumns the order that the plan depends on, or empty to leave it to {@link
   *     SortOrders}
   */
  record Merge(List<FileEntry> inputs, Output output, int level, List<Column> sortColumns) {
    Merge(List<FileEntry> inputs, Output output, int level) {
      this(inputs, output, level, List.of());
    }
  }

  CompactionPlan(Table table, List<FileEntry> inputs, Output output, int level) {
    this(table, List.of(new Merge(inputs, output, level)));
  }

  CompactionPlan(Table table, List<Merge> merges) {
    this(table, merges, List.of(), List.of());
  }

  /** Lists this plan in {@code information_schema.maintenance_jobs} until the result is closed. */
  RunningJobs.Job startJob(RunningJobs jobs) {
    List<FileEntry> inputs = listInputs();
    String kind =
        switch (merges.isEmpty() ? Output.NONE : merges.getFirst().output) {
          case AGGREGATED_INPUT -> "aggregate";
          case MARKED_INPUTS, RESOLVED_INPUT, NONE -> "apply deletes";
          case PACKED, STANDALONE, KEY_RANGES, INPUT_IF_LIVE -> "merge";
        };
    return jobs.startJob(
        kind,
        table.getName(),
        inputs.size(),
        inputs.stream().mapToLong(input -> FileWeights.getFile(input).location().length()).sum());
  }

  List<FileEntry> listInputs() {
    return merges.stream().flatMap(merge -> merge.inputs.stream()).toList();
  }

  /** Returns the entries whose files this plan reads, and of which any can make it fail. */
  List<FileEntry> listClaimedEntries() {
    return Stream.concat(listInputs().stream(), movedDeletes.stream()).toList();
  }

  /** Returns whether the plan's memory depends on the decoded size of its inputs. */
  boolean needsDecodedSizes() {
    return merges.stream()
        .anyMatch(merge -> merge.output != Output.NONE && merge.output != Output.MARKED_INPUTS);
  }

  /** Returns whether the plan scans its inputs once for each output. */
  boolean writesKeyRanges() {
    return merges.stream().anyMatch(merge -> merge.output == Output.KEY_RANGES);
  }

  boolean isTierMerge() {
    return writesKeyRanges() && !table.getSchema().hasPrimaryKey();
  }

  /** Keeps the files of a partition in key order in the file index, which then prunes by key. */
  int getPositionStride(Merge merge) {
    return isTierMerge()
        ? HistoryLevels.getPositionStride(FileWeights.getFile(merge.inputs.getFirst()).level())
        : 0;
  }

  boolean readsInputs() {
    return merges.stream().anyMatch(merge -> merge.output != Output.NONE);
  }

  List<FileEntry> listRemovedEntries() {
    return Stream.of(listInputs(), retiredDeletes, movedDeletes).flatMap(List::stream).toList();
  }
}
