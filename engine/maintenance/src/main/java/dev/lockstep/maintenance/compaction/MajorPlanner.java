package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionSummary;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.LayoutSummary;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.CompactionPlan.Output;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Plans the next rewrite of a table's large, sealed or imported files. It reads metadata only, and
 * a bounded amount of it. See journal/compaction-convergence.md.
 *
 * @param isAvailable whether a file may be an input now
 */
record MajorPlanner(Table table, FileWeights weights, Predicate<FileEntry> isAvailable) {
  /** A delete waits one second for this many bytes of the files that it affects. */
  private static final long PURGE_BYTES_PER_SECOND = 32 << 10;

  /**
   * A keyed row can wait twice, as a deleted row and as a replaced one. Of the promised 7 days,
   * that leaves one for the base of a branch, and 4 hours for the hourly check, the rewrites and
   * the expiry of older versions.
   */
  static final Duration MAX_PURGE_DELAY = Duration.ofHours(70);

  /** About the number of sealed files at which a delete has the longest delay. */
  private static final int MAX_FILES_PER_DELETE = 512;

  private static final int MAX_DELETES_FOR_BACKLOG = 16;

  /** A file is rewritten once its vector has this share of its rows, whatever their age. */
  private static final int MAX_DELETED_PERCENT = 33;

  /** Compared with 1, this saves a rewrite of every row for about one more file. */
  private static final int UNKEYED_MERGE_RATIO = 2;

  /** Deletes after {@code agedVersion} wait for others, whatever the wall clock says. */
  Optional<CompactionPlan> findPlan(long agedVersion, Instant now) {
    PendingDeletes deletes = new PendingDeletes(table);
    VectorPlanner vectors = new VectorPlanner(table, weights, deletes);
    ExpiringFiles expiring = new ExpiringFiles(table.getSchema(), now);
    List<FileEntry> agedFiles = List.of();
    List<FileEntry> urgentFiles = List.of();
    Function<PendingDeletes.Delete, List<FileEntry>> mergedFileFinder =
        deletes.createAffectedFileFinder(
            file -> !file.isBacklog() && isAvailable.test(file), MAX_FILES_PER_DELETE);
    for (PendingDeletes.Delete delete : deletes.getDeletes()) {
      // Testing many deletes against the backlog is quadratic, and the next round merges it anyway.
      boolean skipsBacklog =
          deletes.getDeletes().size() > MAX_DELETES_FOR_BACKLOG
              && !delete.filter().equals(Filter.all());
      List<FileEntry> affected =
          skipsBacklog
              ? mergedFileFinder.apply(delete)
              : deletes.listAffectedFiles(delete, isAvailable, MAX_FILES_PER_DELETE);
      List<FileEntry> emptied =
          affected.stream().filter(file -> deletes.removesWholeFile(delete, file)).toList();
      if (!emptied.isEmpty()) {
        return Optional.of(new CompactionPlan(table, emptied, Output.NONE, /* level= */ 0));
      }
      if (!deletes.isCrowded()) {
        affected =
            affected.stream().filter(file -> !expiring.canDeferDelete(delete, file)).toList();
      }
      vectors.addAffectedFiles(affected);
      if (agedFiles.isEmpty()
          && delete.isAged(agedVersion)
          && hasDelayElapsed(delete, affected, now)) {
        agedFiles = sortByPosition(affected.stream().filter(this::isCandidate).toList());
      }
      if (urgentFiles.isEmpty() && deletes.isUrgent()) {
        urgentFiles =
            sortByPosition(
                affected.stream()
                    .filter(file -> isCandidate(file) && !VectorPlanner.canMark(weights, file))
                    .toList());
      }
    }
    // A file that is due for its rewrite needs no vector, unless writers would have to wait.
    Predicate<FileEntry> mayMark =
        isAvailable.and(PendingDeletes.excludeEntries(deletes.isUrgent() ? List.of() : agedFiles));
    Optional<CompactionPlan> urgentPurge = planPurge(urgentFiles);
    Optional<CompactionPlan> agedPurge = planPurge(agedFiles);
    List<Supplier<Optional<CompactionPlan>>> searches =
        new ArrayList<>(
            List.of(
                () ->
                    vectors
                        .findPlan(mayMark, now)
                        .or(() -> urgentPurge)
                        .or(() -> vectors.findUpsertPlan(isAvailable)),
                () -> planMerge(listUnsealedFiles()).or(() -> planPurge(listOutdatedFiles())),
                () -> planPurge(listFilesWithDueVectors(agedVersion, now)).or(() -> agedPurge)));
    // On a large table, each kind can stay due for hours, so they take turns at being first.
    Collections.rotate(searches, table.getManifestRef().hashCode());
    return searches.stream().flatMap(search -> search.get().stream()).findFirst();
  }

  /** Returns the files whose deleted rows are many, or due for erasure. */
  private List<FileEntry> listFilesWithDueVectors(long agedVersion, Instant now) {
    DeletionSummary total = table.findSummary().map(EntrySummary::deletions).orElse(null);
    if (total == null || total.isEmpty()) {
      return List.of();
    }
    long dueEpochSecond =
        now.getEpochSecond()
            - Math.min(MAX_PURGE_DELAY.toSeconds(), total.fileBytes() / PURGE_BYTES_PER_SECOND);
    // A later time comes from a wall clock that was wrong, and must not postpone the erasure.
    Predicate<DeletionSummary> isDue =
        deletions ->
            deletions.maxPercent() >= MAX_DELETED_PERCENT
                || deletions.minEpochSecond() <= dueEpochSecond
                || deletions.maxEpochSecond() > now.getEpochSecond();
    return listFiles(
        summary -> isDue.test(summary.deletions()),
        file -> {
          DeletionVector vector = FileWeights.getFile(file).deletionVector();
          return vector != null && vector.deleteVersion() <= agedVersion && isAvailable.test(file);
        });
  }

  /**
   * Plans the removal of replaced rows from a file that no merge has reached for days, or of
   * dropped columns from the bounds of imports. It lists all files of the table.
   */
  Optional<CompactionPlan> findErasurePlan(Instant now) {
    if (!table.getSchema().hasPrimaryKey()) {
      return planEntryUpdates(ImportBounds.listOutdatedFiles(table, isAvailable));
    }
    long lastSequence = Sequences.getEndOfVersion(table.getContentVersion());
    return planPurge(
        listFiles(
            summary -> summary.minRowSequence() < lastSequence,
            file ->
                !FileWeights.getFile(file).location().isPacked()
                    && Math.abs(now.getEpochSecond() - file.epochSecond())
                        >= MAX_PURGE_DELAY.toSeconds()
                    && isAvailable.test(file)
                    && KeyLevels.mayHaveReplacedRows(table, file)));
  }

  /** Plans new entries for imported {@code files}. One stays unless a delete removes rows of it. */
  Optional<CompactionPlan> planEntryUpdates(List<FileEntry> files) {
    if (files.isEmpty()) {
      return Optional.empty();
    }
    List<CompactionPlan.Merge> merges =
        weights.takePrefix(files, weights.getMaxOutputWeight()).stream()
            .map(
                file ->
                    new CompactionPlan.Merge(List.of(file), Output.INPUT_IF_LIVE, /* level= */ 1))
            .toList();
    return Optional.of(new CompactionPlan(table, merges));
  }

  /** Plans the rewrite of {@code file} alone, even if all its rows are live. */
  CompactionPlan planRewrite(FileEntry file) {
    return new CompactionPlan(table, List.of(file), Output.STANDALONE, getOutputLevel(file));
  }

  /** Returns how many files await sorting, merging or a new schema. Each kind has a cap. */
  long countDueFiles() {
    List<FileEntry> unsealed = listUnsealedFiles();
    return Stream.of(
            isSealDue(unsealed) ? unsealed : selectRun(unsealed),
            listOutdatedFiles(),
            table.getSchema().hasPrimaryKey()
                ? new SortedRuns(table, weights).listRuns(isAvailable)
                : List.<FileEntry>of())
        .flatMap(List::stream)
        .mapToLong(FileEntry::id)
        .distinct()
        .count();
  }

  // The delay holds the rate of a table's rewrites constant as its history grows.
  private static boolean hasDelayElapsed(
      PendingDeletes.Delete delete, List<FileEntry> affected, Instant now) {
    long ageSeconds = now.getEpochSecond() - delete.entry().epochSecond();
    long bytes =
        affected.stream().mapToLong(file -> FileWeights.getFile(file).location().length()).sum();
    // A negative age comes from a wall clock that was wrong, and must not postpone the erasure.
    return ageSeconds < 0
        || ageSeconds >= MAX_PURGE_DELAY.toSeconds()
        || (affected.size() < MAX_FILES_PER_DELETE && ageSeconds >= bytes / PURGE_BYTES_PER_SECOND);
  }

  private Optional<CompactionPlan> planMerge(List<FileEntry> unsealed) {
    Optional<CompactionPlan> outliers = new OutlierFiles(table, weights, isAvailable).findPlan();
    if (outliers.isPresent()) {
      return outliers;
    }
    if (table.getSchema().hasPrimaryKey()) {
      return new KeyLevels(table, weights, isAvailable)
          .findPlan(unsealed)
          .or(() -> isSealDue(unsealed) ? Optional.empty() : planRun(unsealed));
    }
    if (!isSealDue(unsealed)) {
      return planRun(unsealed);
    }
    List<FileEntry> inputs = weights.takePrefix(unsealed, weights.getMaxOutputWeight());
    if (!isSealDue(inputs)) {
      inputs = unsealed.subList(0, inputs.size() + 1);
    }
    boolean mayKeep =
        inputs.size() == 1
            && table.getSchema().getSortColumns().isEmpty()
            && FileWeights.getFile(inputs.getFirst()).listUncheckedColumnIds().isEmpty();
    return Optional.of(
        new CompactionPlan(
            table, inputs, mayKeep ? Output.INPUT_IF_LIVE : Output.STANDALONE, /* level= */ 1));
  }

  private boolean isSealDue(List<FileEntry> unsealed) {
    return weights.sumWeights(unsealed) >= weights.getSealWeight();
  }

  private Optional<CompactionPlan> planRun(List<FileEntry> unsealed) {
    return Optional.of(selectRun(unsealed))
        .filter(run -> !run.isEmpty())
        .map(run -> new CompactionPlan(table, run, Output.STANDALONE, /* level= */ 0));
  }

  /** Returns the newest files, as far back as they are unsorted or worth merging. */
  private List<FileEntry> selectRun(List<FileEntry> unsealed) {
    int ratio = table.getSchema().hasPrimaryKey() ? 1 : UNKEYED_MERGE_RATIO;
    int sortedCount = (int) unsealed.stream().takeWhile(FileEntry::isCompacted).count();
    return unsealed.subList(
        Math.min(sortedCount, weights.findMergeStart(unsealed, _ -> ratio)), unsealed.size());
  }

  /** Rewrites the first of {@code files}, with the following ones if they have shrunk. */
  private Optional<CompactionPlan> planPurge(List<FileEntry> files) {
    if (files.isEmpty()) {
      return Optional.empty();
    }
    FileEntry first = files.getFirst();
    int level = getOutputLevel(first);
    // Neighbors by position are not neighbors by key.
    List<FileEntry> inputs =
        table.getSchema().hasPrimaryKey()
                || HistoryLevels.getTier(FileWeights.getFile(first).level()) > 0
            ? List.of(first)
            : weights.takePrefix(
                files.stream().takeWhile(file -> getOutputLevel(file) == level).toList(),
                weights.getSealWeight());
    EntrySummary summary = EntrySummary.of(first);
    boolean mayKeep =
        inputs.size() == 1
            && summary.layout().uncompactedCount() == 0
            && !LayoutSummary.createOutdatedFilter(table.getRewriteSchema()).test(summary);
    return Optional.of(
        new CompactionPlan(
            table, inputs, mayKeep ? Output.INPUT_IF_LIVE : Output.STANDALONE, level));
  }

  private int getOutputLevel(FileEntry entry) {
    DataFile file = FileWeights.getFile(entry);
    TableSchema schema = table.getSchema();
    // After a new clustering, the tiers start over with its key.
    boolean hasOtherKey =
        !schema.hasPrimaryKey()
            && file.schemaId() < schema.minClusteredId()
            && HistoryLevels.getTier(file.level()) > 0;
    return mayHoldUnsealedFile(EntrySummary.of(entry))
        ? 0
        : hasOtherKey ? HistoryLevels.SEALED : Math.max(1, file.level());
  }

  private boolean mayHoldUnsealedFile(EntrySummary summary) {
    return summary.minFileBytes() < weights.getSealWeight()
        || summary.layout().uncompactedCount() > 0;
  }

  private List<FileEntry> listUnsealedFiles() {
    return listFiles(this::mayHoldUnsealedFile);
  }

  // Small files are included unless they are packed, which minor compaction ends by itself.
  private List<FileEntry> listOutdatedFiles() {
    return listFiles(
        LayoutSummary.createOutdatedFilter(table.getRewriteSchema()),
        file -> !FileWeights.getFile(file).location().isPacked() && isAvailable.test(file));
  }

  private List<FileEntry> listFiles(Predicate<EntrySummary> summaryFilter) {
    return listFiles(summaryFilter, this::isCandidate);
  }

  private List<FileEntry> listFiles(
      Predicate<EntrySummary> summaryFilter, Predicate<FileEntry> fileFilter) {
    return sortByPosition(
        table.listEntries(
            summaryFilter,
            entry ->
                !entry.isDelete()
                    && fileFilter.test(entry)
                    && summaryFilter.test(EntrySummary.of(entry)),
            CompactionPlan.MAX_INPUT_COUNT));
  }

  private boolean isCandidate(FileEntry file) {
    return !weights.isSmall(file) && isAvailable.test(file);
  }

  private static List<FileEntry> sortByPosition(List<FileEntry> files) {
    return files.stream().sorted(Comparator.comparingLong(FileEntry::position)).toList();
  }
}
