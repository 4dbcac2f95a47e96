package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Iterables;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.LayoutSummary;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Table;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the files whose partial aggregates are missing, obsolete or made unusable by a delete. */
record AggregationPlanner(Table table) {
  private static final int MAX_FILES_PER_PLAN = 64;

  /**
   * After a delete, files wait one second for this many bytes, which bounds the rate at which a
   * table is read again. Their rewrite waits 128 times as long.
   */
  private static final long REREAD_BYTES_PER_SECOND = 4 << 20;

  /** With this many affected files, the size of the whole table decides the delay. */
  private static final int MAX_FILES_PER_DELETE = 512;

  /** Returns some of the files that lack a partial aggregate, or have one of a dropped view. */
  List<FileEntry> listUnaggregatedFiles(Predicate<FileEntry> isAvailable) {
    Predicate<EntrySummary> isDue = LayoutSummary.createUnaggregatedFilter(table.getSchema());
    return table.listEntries(
        isDue,
        entry -> isDue.test(EntrySummary.of(entry)) && isAvailable.test(entry),
        MAX_FILES_PER_PLAN);
  }

  Optional<CompactionPlan> findPlan(
      FileWeights weights, Predicate<FileEntry> isAvailable, Instant now) {
    List<FileEntry> unaggregated = listUnaggregatedFiles(isAvailable);
    List<FileEntry> files =
        unaggregated.isEmpty()
            ? listStaleFiles(isAvailable.and(file -> !VectorPlanner.canMark(weights, file)), now)
            : unaggregated;
    if (files.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new CompactionPlan(
            table,
            weights.takePrefix(files, weights.getMaxOutputWeight()).stream()
                .limit(MAX_FILES_PER_PLAN)
                .map(
                    file ->
                        new CompactionPlan.Merge(
                            List.of(file),
                            CompactionPlan.Output.AGGREGATED_INPUT,
                            FileWeights.getFile(file).level()))
                .toList()));
  }

  /** The files that can have a deletion vector are aggregated again when they get it. */
  private List<FileEntry> listStaleFiles(Predicate<FileEntry> isAvailable, Instant now) {
    if (table.getSchema().rollups().isEmpty()) {
      return List.of();
    }
    PendingDeletes deletes = new PendingDeletes(table);
    for (PendingDeletes.Delete delete : deletes.getDeletes()) {
      List<FileEntry> files =
          deletes.listAffectedFiles(
              delete,
              file ->
                  Iterables.any(
                          FileWeights.getFile(file).partials(),
                          partial -> isInvalidatedBy(partial, delete))
                      && isAvailable.test(file),
              MAX_FILES_PER_DELETE);
      long byteCount =
          files.size() == MAX_FILES_PER_DELETE
              ? table.findSummary().orElseThrow().byteCount()
              : files.stream()
                  .mapToLong(file -> FileWeights.getFile(file).location().length())
                  .sum();
      // A negative age comes from a wall clock that was wrong.
      long ageSeconds = Math.abs(now.getEpochSecond() - delete.entry().epochSecond());
      if (!files.isEmpty() && ageSeconds >= byteCount / REREAD_BYTES_PER_SECOND) {
        return files;
      }
    }
    return List.of();
  }

  /** Returns the partial aggregates of {@code file} that no pending delete makes unusable. */
  List<PartialAggregate> listUsablePartials(FileEntry file) {
    List<PendingDeletes.Delete> deletes = new PendingDeletes(table).getDeletes();
    return FileWeights.getFile(file).partials().stream()
        .filter(
            partial ->
                deletes.stream()
                    .noneMatch(
                        delete -> delete.mayAffect(file) && isInvalidatedBy(partial, delete)))
        .toList();
  }

  private boolean isInvalidatedBy(PartialAggregate partial, PendingDeletes.Delete delete) {
    return partial.file() != null
        && !partial.hasApplied(delete.entry())
        && Iterables.any(
            table.getSchema().rollups(),
            rollup ->
                rollup.id() == partial.rollupId()
                    && !PartialAggregate.removesWholeGroups(
                        delete.entry(), RollupDefinition.decode(rollup).getGroupedColumnIds()));
  }
}
