package dev.lockstep.maintenance.compaction;

import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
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

  private static final int ROW_GROUP_ROW_COUNT = 61_440;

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
    long heapBytes =
        Math.min(MAX_HEAP_BYTES, maxGroupCount * schema.columns().size() * HEAP_BYTES_PER_VALUE);
    Supplier<Optional<DataFile>> writer =
        () ->
            (entry == null
                    ? session.aggregateFile(table, file, rollup, FREE_HEAP_BYTES + heapBytes)
                    : session.aggregateLiveRows(table, entry, rollup, FREE_HEAP_BYTES + heapBytes))
                .filter(groups -> groups.rowCount() <= maxGroupCount)
                .map(groups -> stageGroups(schema, groups));
    Optional<DataFile> written =
        heapBytes <= FREE_HEAP_BYTES ? writer.get() : memory.runWithReservation(heapBytes, writer);
    return new PartialAggregate(
        rollup.id(),
        written.orElse(null),
        /* objectVersion= */ 0,
        entry == null ? 0 : Sequences.getEndOfVersion(snapshotVersion));
  }

  private DataFile stageGroups(TableSchema schema, Batch groups) {
    BatchEncoder batches = new BatchEncoder(schema.columns(), groups.rowCount());
    if (groups.rowCount() > 0) {
      batches.addBatch(groups);
    }
    List<int[]> ranges = batches.sortRows(List.of(), /* rangeCount= */ 1, schema.getSortColumns());
    // In a pack, the groups of erased rows would be stored for as long as any other file in it.
    return stager
        .withoutPacking()
        .stageFile(
            schema,
            groups.rowCount(),
            encoder ->
                ranges.forEach(range -> batches.writeRows(range, ROW_GROUP_ROW_COUNT, encoder)));
  }
}
