package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.RowGroupLimits;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the files whose row groups exceed {@link RowGroupLimits#MAX_BYTES}, which earlier releases
 * wrote. Only a footer shows that, and a process reads each one once. Thread-safe.
 */
final class OversizedFiles {
  private final ObjectStore store;
  private final QueryEngine engine;

  /** By table id, the entry id up to which no file needs a rewrite. */
  private final Map<Long, Long> checkedEntryIds = new ConcurrentHashMap<>();

  OversizedFiles(ObjectStore store, QueryEngine engine) {
    this.store = store;
    this.engine = engine;
  }

  /** Returns the oldest available file that a rewrite would bring within the limit. */
  Optional<FileEntry> findFile(Snapshot snapshot, Table table, Predicate<FileEntry> isAvailable) {
    long checkedId = checkedEntryIds.getOrDefault(table.getId(), -1L);
    List<FileEntry> candidates =
        table
            .listEntries(
                _ -> true,
                entry -> entry.id() > checkedId && mayBeOversized(entry),
                Integer.MAX_VALUE)
            .stream()
            .sorted(Comparator.comparingLong(FileEntry::id))
            .toList();
    boolean hasSkippedFile = false;
    for (FileEntry candidate : candidates) {
      if (!isAvailable.test(candidate)) {
        hasSkippedFile = true;
      } else if (isOversized(candidate) && canSplit(snapshot, table, candidate)) {
        return Optional.of(candidate);
      } else if (!hasSkippedFile) {
        checkedEntryIds.merge(table.getId(), candidate.id(), Math::max);
      }
    }
    return Optional.empty();
  }

  // Minor compaction rewrites every packed file by itself.
  private static boolean mayBeOversized(FileEntry entry) {
    if (entry.isDelete()) {
      return false;
    }
    DataFile file = FileWeights.getFile(entry);
    return !file.location().isPacked()
        && !file.location().isImported()
        && (file.decodedBytes() == 0 || file.decodedBytes() > RowGroupLimits.MAX_BYTES);
  }

  private boolean isOversized(FileEntry entry) {
    return RowGroupLimits.hasLargeRowGroup(
        StoredTail.read(store, FileWeights.getFile(entry).location()).parseFooter());
  }

  /** The output for a longer row could be oversized too, and would be rewritten without end. */
  private boolean canSplit(Snapshot snapshot, Table table, FileEntry entry) {
    List<Column> columns = FileWeights.listStringColumns(table.getSchema().columns());
    if (columns.isEmpty()) {
      return true;
    }
    try (InternalSession session = engine.openSession(PlanRunner.createQueryContext(snapshot))) {
      String sql =
          "SELECT coalesce(max(list_sum([%s])), 0)::BIGINT FROM %s"
              .formatted(
                  columns.stream().map(FileWeights::renderLength).collect(Collectors.joining(", ")),
                  session.bindFiles(columns, List.of(entry)));
      return FileWeights.queryLong(session, sql) <= RowGroupLimits.MAX_REENCODED_VALUE_BYTES;
    }
  }
}
