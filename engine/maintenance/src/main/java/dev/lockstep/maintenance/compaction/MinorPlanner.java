package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Iterables;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.CompactionPlan.Merge;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans the merge of a table's small files, which is short enough for new files to wait for. It
 * reads metadata only. See journal/compaction-policy.md.
 *
 * <p>Small files merge like a binary counter, so each covers a contiguous stretch of time. Deletes
 * count as weight against the files that they affect. Packed files and deletes also have a maximum
 * age, so that packs can be deleted and deleted rows leave the store. A file that is due for these
 * reasons alone is rewritten apart from the new rows, which would attract the next deletes to it.
 *
 * @param isAvailable whether a file may be an input now
 * @param agedVersion packed files and deletes up to this version have reached their maximum age
 */
record MinorPlanner(
    Table table, FileWeights weights, Predicate<FileEntry> isAvailable, long agedVersion) {
  private static final int URGENT_FILE_COUNT = BacklogThrottle.MAX_BACKLOG / 32;

  /** Compared with 1, this saves a sixth of the output. See journal/compaction-output-growth.md. */
  private static final int HISTORY_MERGE_RATIO = 3;

  Optional<CompactionPlan> findPlan() {
    List<FileEntry> files = listCandidates();
    PendingDeletes deletes = new PendingDeletes(table);
    int mergeStart = findMergeStart(files);
    // Oldest first, so that a backlog of any length shrinks into files of contiguous times.
    List<FileEntry> olderInputs = new ArrayList<>();
    List<FileEntry> runInputs = new ArrayList<>();
    long weight = 0;
    for (int index = 0; index < files.size() && weight < getFullWeight(weights); index++) {
      FileEntry file = files.get(index);
      if (index >= mergeStart || isAgedInPack(file) || hasDueDeletes(file, deletes)) {
        (index < mergeStart ? olderInputs : runInputs).add(file);
        weight += weights.getWeight(file);
      }
    }
    // No conditional entry may remain before the outputs.
    ConditionalEntries.listEntries(table).stream()
        .filter(PendingDeletes.excludeEntries(olderInputs))
        .filter(PendingDeletes.excludeEntries(runInputs))
        .forEach(runInputs::add);
    List<Merge> merges =
        Stream.of(olderInputs, runInputs)
            .filter(inputs -> !inputs.isEmpty())
            .map(inputs -> createMerge(inputs, deletes))
            .toList();
    List<FileEntry> inputs = Stream.concat(olderInputs.stream(), runInputs.stream()).toList();
    List<FileEntry> retiredDeletes = deletes.listRetiredBy(inputs);
    List<FileEntry> movedDeletes =
        PackedDeletes.listMovableDeletes(
            deletes,
            Stream.concat(inputs.stream(), retiredDeletes.stream()).toList(),
            agedVersion,
            isAvailable);
    return merges.isEmpty() && retiredDeletes.isEmpty() && movedDeletes.isEmpty()
        ? Optional.empty()
        : Optional.of(new CompactionPlan(table, merges, retiredDeletes, movedDeletes));
  }

  private Merge createMerge(List<FileEntry> inputs, PendingDeletes deletes) {
    // A late round has aged inputs in every table, and a PUT for each would make it later still.
    boolean hasNewInput = inputs.stream().anyMatch(file -> file.isBacklog() && !isAgedInPack(file));
    boolean isExpectedToStay =
        weights.sumWeights(inputs) >= weights.getLargeWeight()
            || table.getContentVersion() <= agedVersion
            || (!hasNewInput && inputs.stream().anyMatch(this::isAgedInPack))
            || willOutlivePack(inputs, deletes);
    var output = isExpectedToStay ? CompactionPlan.Output.STANDALONE : CompactionPlan.Output.PACKED;
    return new Merge(inputs, output, /* level= */ 0);
  }

  /**
   * Appended rows are merged again once as many have followed. An output that took longer than the
   * maximum age to fill would therefore be encoded a second time, only to leave its pack.
   */
  private boolean willOutlivePack(List<FileEntry> inputs, PendingDeletes deletes) {
    FileEntry oldest = inputs.getFirst();
    return !table.getSchema().hasPrimaryKey()
        && hasAgedRows(oldest)
        && weights.getWeight(oldest) > 2 * weights.getTrivialWeight()
        && deletes.countAffecting(oldest) <= 1;
  }

  /** Returns whether a limit may have cut {@code plan} short, so that more is due. */
  static boolean isFull(CompactionPlan plan, FileWeights weights) {
    // The oldest listed files may be too large to join the merge.
    return plan.listRemovedEntries().size() >= CompactionPlan.MAX_INPUT_COUNT / 2
        || weights.sumWeights(plan.listInputs()) >= getFullWeight(weights)
        || PackedDeletes.isFull(plan.movedDeletes())
        || plan.table().getMaxSequence() != Long.MAX_VALUE;
  }

  static long getFullWeight(FileWeights weights) {
    return weights.getSealWeight() / 2;
  }

  private List<FileEntry> listCandidates() {
    List<FileEntry> files =
        listSmallFiles(
            summary -> summary.minFileBytes() < weights.getLargeWeight() || hasPackedFile(summary));
    // Only packed files throttle writers, so many of them do not wait behind older objects.
    if (table.getBacklog() >= URGENT_FILE_COUNT
        && (files.size() == CompactionPlan.MAX_INPUT_COUNT
            || weights.sumWeights(files) >= getFullWeight(weights))) {
      List<FileEntry> packedFiles = listSmallFiles(MinorPlanner::hasPackedFile);
      if (packedFiles.size() >= URGENT_FILE_COUNT) {
        return packedFiles;
      }
    }
    return files;
  }

  private static boolean hasPackedFile(EntrySummary summary) {
    return summary.oldestPackedVersion() != Long.MAX_VALUE;
  }

  private List<FileEntry> listSmallFiles(Predicate<EntrySummary> filter) {
    return table
        .listEntries(
            filter,
            entry ->
                !entry.isDelete()
                    && weights.isSmall(entry)
                    && isAvailable.test(entry)
                    && filter.test(EntrySummary.of(entry)),
            CompactionPlan.MAX_INPUT_COUNT)
        .stream()
        .sorted(Comparator.comparingLong(FileEntry::position))
        .toList();
  }

  // A merge reaches back to the oldest uncompacted file, however uneven the commits were.
  private int findMergeStart(List<FileEntry> files) {
    int start =
        weights.findMergeStart(files, index -> isHistory(files, index) ? HISTORY_MERGE_RATIO : 1);
    int backlogStart = Iterables.indexOf(files, FileEntry::isBacklog);
    return backlogStart >= 0 && backlogStart < files.size() - 1
        ? Math.min(start, backlogStart)
        : start;
  }

  /** Returns whether the file at {@code index} is costly to rewrite and has no recent row. */
  private boolean isHistory(List<FileEntry> files, int index) {
    return !table.getSchema().hasPrimaryKey()
        && weights.getWeight(files.get(index)) > weights.getWeightPerDelete()
        && hasAgedRows(files.get(index + 1));
  }

  private boolean hasAgedRows(FileEntry file) {
    return Sequences.getVersion(file.position()) <= agedVersion;
  }

  private boolean isAgedInPack(FileEntry file) {
    return FileWeights.getFile(file).location().isPacked() && file.objectVersion() <= agedVersion;
  }

  private boolean hasDueDeletes(FileEntry file, PendingDeletes deletes) {
    long allowance = 0;
    long weight = weights.getWeight(file);
    for (PendingDeletes.Delete delete : deletes.getDeletes()) {
      if (delete.mayAffect(file)) {
        allowance += weights.getWeightPerDelete();
        if (allowance >= weight || deletes.isUrgent() || delete.isAged(agedVersion)) {
          return true;
        }
      }
    }
    return false;
  }
}
