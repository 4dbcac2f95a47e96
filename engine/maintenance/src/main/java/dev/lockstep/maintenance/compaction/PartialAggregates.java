package dev.lockstep.maintenance.compaction;

import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.staging.Stager;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each file that has its own object the partial aggregates of exactly its table's rollups.
 */
record PartialAggregates(
    Table table, long snapshotVersion, InternalSession session, Stager stager, MergeMemory memory) {
  private static final Logger LOG = LoggerFactory.getLogger(PartialAggregates.class);

  /** What the executor charges for a key or an accumulator, with room for a short string. */
  private static final long HEAP_BYTES_PER_VALUE = 128;

  /** An aggregation may use this much heap without a reservation. */
  private static final long FREE_HEAP_BYTES = 8 << 20;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** Returns the change that gives {@code entry} usable partial aggregates of its live rows. */
  Change.Compact aggregateEntry(FileEntry entry) {
    DataFile file =
        FileWeights.getFile(entry)
            .withPartials(new AggregationPlanner(table).listUsablePartials(entry));
    return Change.Compact.replaceEntry(TableTarget.of(table), entry, completePartials(file, entry));
  }

  /**
   * Returns the {@code output} of a merge with its partial aggregates, so that no version lacks
   * them.
   */
  EntryContent aggregateOutput(EntryContent output) {
    if (!(output instanceof EntryContent.Rows(DataFile file)) || file.location().isPacked()) {
      return output;
    }
    try {
      return completePartials(file, /* entry= */ null);
    } catch (RuntimeException e) {
      // Writers depend on the merge, so it commits. A plan of its own retries the file.
      LOG.warn("aggregating a new file of table {} failed", table.getName(), e);
      return output;
    }
  }

  /** {@code entry} is null for a file that is not in the table yet. */
  private EntryContent completePartials(DataFile file, @Nullable FileEntry entry) {
    Map<Long, PartialAggregate> partialsById = new LinkedHashMap<>();
    for (Rollup rollup : table.getSchema().rollups()) {
      file.findPartial(rollup.id()).ifPresent(partial -> partialsById.put(rollup.id(), partial));
      partialsById.computeIfAbsent(rollup.id(), _ -> createPartial(file, entry, rollup));
    }
    return new EntryContent.Rows(file.withPartials(List.copyOf(partialsById.values())));
  }

  private PartialAggregate createPartial(DataFile file, @Nullable FileEntry entry, Rollup rollup) {
    TableSchema schema = RollupDefinition.decode(rollup).getSchema();
    long maxGroupCount = PartialAggregate.getMaxGroupCount(file);
    long heapBytes = estimateHeapBytes(schema, maxGroupCount);
    Supplier<Optional<DataFile>> writer =
        () ->
            (entry == null
                    ? session.aggregateFile(
                        table, file, Filter.all(), rollup, FREE_HEAP_BYTES + heapBytes)
                    : session.aggregateLiveRows(table, entry, rollup, FREE_HEAP_BYTES + heapBytes))
                .filter(groups -> groups.rowCount() <= maxGroupCount)
                .map(groups -> GroupFiles.stageGroups(stager, schema, groups));
    Optional<DataFile> written = runWithHeap(heapBytes, writer);
    return new PartialAggregate(
        rollup.id(),
        written.orElse(null),
        /* objectVersion= */ 0,
        entry == null ? 0 : Sequences.getEndOfVersion(snapshotVersion));
  }

  private static long estimateHeapBytes(TableSchema schema, long groupCount) {
    return Math.min(MAX_HEAP_BYTES, groupCount * schema.columns().size() * HEAP_BYTES_PER_VALUE);
  }

  private <T> T runWithHeap(long heapBytes, Supplier<T> task) {
    return heapBytes <= FREE_HEAP_BYTES ? task.get() : memory.runWithReservation(heapBytes, task);
  }

  /**
   * Returns those partial aggregates of {@code file} that can be brought up to its new vector by
   * aggregating only the groups that {@code deletes}, which are all its changes, may touch.
   */
  List<PartialAggregate> patchPartials(DataFile file, List<FileEntry> deletes) {
    try {
      return patchEachPartial(file, deletes);
    } catch (RuntimeException e) {
      // Writers depend on the vector, and the file's rows can replace a damaged partial aggregate.
      LOG.warn("updating the partial aggregates of a file of table {} failed", table.getName(), e);
      return List.of();
    }
  }

  private List<PartialAggregate> patchEachPartial(DataFile file, List<FileEntry> deletes) {
    Map<Long, PartialAggregate> partialsById = new LinkedHashMap<>();
    for (Rollup rollup : table.getSchema().rollups()) {
      DataFile oldGroups = file.findPartial(rollup.id()).map(PartialAggregate::file).orElse(null);
      if (oldGroups != null && !partialsById.containsKey(rollup.id())) {
        PartialAggregate.findTouchedGroups(
                deletes, table.getSchema(), RollupDefinition.decode(rollup).getGroupedColumnIds())
            .flatMap(touched -> patchGroups(file, rollup, oldGroups, touched))
            .ifPresent(
                groups ->
                    partialsById.put(
                        rollup.id(),
                        new PartialAggregate(
                            rollup.id(),
                            groups,
                            /* objectVersion= */ 0,
                            /* appliedSequence= */ 0)));
      }
    }
    return List.copyOf(partialsById.values());
  }

  private Optional<DataFile> patchGroups(
      DataFile file, Rollup rollup, DataFile oldGroups, Filter touched) {
    TableSchema schema = RollupDefinition.decode(rollup).getSchema();
    long heapBytes = estimateHeapBytes(schema, oldGroups.rowCount());
    return runWithHeap(
        heapBytes,
        () ->
            session
                .aggregateFile(table, file, touched, rollup, FREE_HEAP_BYTES + heapBytes)
                .map(
                    touchedGroups -> {
                      BatchEncoder batches =
                          GroupFiles.encodeGroups(
                              schema, touchedGroups, Math.toIntExact(oldGroups.rowCount()));
                      try (BatchSource untouched =
                          session.openUntouchedGroups(table, schema, oldGroups, touched)) {
                        for (Batch batch = untouched.readBatch();
                            batch != null;
                            batch = untouched.readBatch()) {
                          batches.addBatch(batch);
                        }
                      }
                      return GroupFiles.stageGroups(stager, schema, batches);
                    }));
  }
}
