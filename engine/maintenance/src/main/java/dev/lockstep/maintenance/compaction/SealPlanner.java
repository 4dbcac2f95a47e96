package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Plans the merge of large commits straight into sealed files, so that their rows are rewritten
 * once. It reads metadata only. See journal/seal-steps.md.
 *
 * <p>The files of an unkeyed table that no merge has reached are divided into runs, oldest first.
 * Removing one run leaves the others as they are. All nodes therefore find the same runs in any
 * recent version, and divide them without coordination. A keyed table has runs only during a bulk
 * load; see {@link SortedRuns}.
 */
final class SealPlanner {
  /** Smaller files would leave more than this many unmerged while a run fills. */
  private static final int MAX_MEAN_FILES_PER_RUN = 128;

  /** Fewer files are no stream of commits. */
  private static final int MIN_STREAM_FILE_COUNT = 3;

  /** From this count, deletes do not wait for the runs that they affect. */
  private static final int MAX_WAITING_DELETE_COUNT = BacklogThrottle.MAX_BACKLOG / 8;

  private final Table table;
  private final FileWeights weights;
  private final List<List<FileEntry>> runs;

  SealPlanner(Table table, FileWeights weights) {
    this.table = table;
    this.weights = weights;
    this.runs =
        divideFiles(table.getSchema().hasPrimaryKey() ? listUnsortedFiles() : listNewFiles());
  }

  /** Conditional entries are resolved in order, so only major steps sort those. */
  private List<FileEntry> listUnsortedFiles() {
    return table.getSchema().hasLatestBy()
        ? List.of()
        : new SortedRuns(table, weights).listUnsortedFiles();
  }

  private List<FileEntry> listNewFiles() {
    return table
        .listEntries(
            summary -> summary.layout().uncompactedCount() > 0,
            entry -> !entry.isDelete() && !entry.isCompacted() && isUnsealed(entry),
            2 * BacklogThrottle.MAX_BACKLOG)
        .stream()
        .sorted(Comparator.comparingLong(FileEntry::position))
        .toList();
  }

  private boolean isUnsealed(FileEntry entry) {
    DataFile file = FileWeights.getFile(entry);
    return file.level() == 0
        && !file.location().isImported()
        && weights.getWeight(entry) < weights.getSealWeight();
  }

  /** Returns the runs of large files. The last one may be incomplete. */
  private List<List<FileEntry>> divideFiles(List<FileEntry> files) {
    List<List<FileEntry>> largeRuns = new ArrayList<>();
    for (int start = 0, end = 0; start < files.size(); start = end) {
      long weight = 0;
      while (end < files.size()
          && weight < weights.getSealWeight()
          && end - start < CompactionPlan.MAX_INPUT_COUNT) {
        weight += weights.getWeight(files.get(end++));
      }
      // A backlog of small files is also sealed at once, if it has grown to a complete run.
      if (weight >= weights.getSealWeight()
          || weight * MAX_MEAN_FILES_PER_RUN
              >= weights.getSealWeight() * countWrites(files.subList(start, end))) {
        largeRuns.add(files.subList(start, end));
      }
    }
    return largeRuns;
  }

  /** The slices of one commit count once, unless they are too many for one step. */
  private static long countWrites(List<FileEntry> run) {
    return run.size() == CompactionPlan.MAX_INPUT_COUNT
        ? run.size()
        : run.stream().mapToLong(SealPlanner::getVersion).distinct().count();
  }

  boolean hasRuns() {
    return !runs.isEmpty();
  }

  /**
   * Plans the oldest complete run whose files are available.
   *
   * @param isAssigned tests the id of the first entry of a run
   */
  Optional<CompactionPlan> findPlan(LongPredicate isAssigned, Predicate<FileEntry> isAvailable) {
    return runs.stream()
        .filter(run -> isComplete(run) && isAssigned.test(run.getFirst().id()))
        .map(run -> run.stream().filter(isAvailable).toList())
        // One damaged file must not hold up the others.
        .filter(inputs -> 2 * weights.sumWeights(inputs) >= weights.getSealWeight())
        .findFirst()
        .map(
            inputs ->
                table.getSchema().hasPrimaryKey()
                    ? new SortedRuns(table, weights).createPlan(inputs)
                    : new CompactionPlan(
                        table, inputs, CompactionPlan.Output.STANDALONE, /* level= */ 1));
  }

  /** Returns how many runs {@link #findPlan} could plan whole. */
  int countRuns(LongPredicate isAssigned, Predicate<FileEntry> isAvailable) {
    return (int)
        runs.stream()
            .filter(
                run ->
                    isComplete(run)
                        && isAssigned.test(run.getFirst().id())
                        && run.stream().allMatch(isAvailable))
            .count();
  }

  private boolean isComplete(List<FileEntry> run) {
    return weights.sumWeights(run) >= weights.getSealWeight();
  }

  /**
   * Returns a test for the files that other plans leave to a seal step.
   *
   * @param agedVersion a run that starts at this version or before has waited for too long
   * @param pausedVersion an incomplete run that ends at this version or before is not growing
   */
  Predicate<FileEntry> createReservationFilter(long agedVersion, long pausedVersion) {
    if (runs.isEmpty() || hasManyDeletes()) {
      return _ -> false;
    }
    Set<Long> reservedIds =
        runs.stream()
            .filter(run -> getVersion(run.getFirst()) > agedVersion)
            .filter(run -> isComplete(run) || isGrowing(run, pausedVersion))
            .flatMap(List::stream)
            .map(FileEntry::id)
            .collect(Collectors.toSet());
    return entry -> reservedIds.contains(entry.id());
  }

  private boolean isGrowing(List<FileEntry> run, long pausedVersion) {
    return getVersion(run.getLast()) > pausedVersion
        && (runs.size() > 1 || run.size() >= MIN_STREAM_FILE_COUNT);
  }

  private boolean hasManyDeletes() {
    return table
                .listEntries(
                    summary -> summary.deleteCount() > 0,
                    FileEntry::isDelete,
                    MAX_WAITING_DELETE_COUNT)
                .size()
            == MAX_WAITING_DELETE_COUNT
        || PendingDeletes.hasUrgentSize(table);
  }

  private static long getVersion(FileEntry entry) {
    return Sequences.getVersion(entry.id());
  }
}
