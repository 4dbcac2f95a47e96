package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the files whose row groups exceed {@link RowGroupLimits#MAX_BYTES}, which earlier releases
 * wrote. Only a footer shows that, and a process reads each one once. Thread-safe.
 */
final class OversizedFiles {
  private final ObjectStore store;
  private final QueryEngine engine;
  private final EntryCursor cursor = new EntryCursor(OversizedFiles::mayBeOversized);

  OversizedFiles(ObjectStore store, QueryEngine engine) {
    this.store = store;
    this.engine = engine;
  }

  /** Returns the oldest available file that a rewrite would bring within the limit. */
  Optional<FileEntry> findFile(Snapshot snapshot, Table table, Predicate<FileEntry> isAvailable) {
    return cursor.findFile(
        table,
        isAvailable,
        this::isOversized,
        entry ->
            Optional.of(entry).filter(_ -> isOversized(entry) && canSplit(snapshot, table, entry)));
  }

  // Minor compaction rewrites every packed file by itself.
  private static boolean mayBeOversized(FileEntry entry) {
    if (entry.isDelete()) {
      return false;
    }
    DataFile file = FileWeights.getFile(entry);
    // Only the encoder that bounds its row groups writes either index.
    return file.pageIndexBytes() == 0
        && file.keyIndex() == null
        && !file.location().isPacked()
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
