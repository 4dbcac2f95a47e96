package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import java.time.Duration;
import java.time.Instant;

/**
 * Finds the files of a partition that the TTL has begun to delete, and will have emptied before
 * those rows are due for erasure. They get no vector and no rewrite, and are then dropped unread.
 * See journal/tiers.md.
 */
record ExpiringFiles(TableSchema schema, Instant now) {
  /** Returns whether {@code file} can keep the rows of {@code delete} until it is dropped. */
  boolean canDeferDelete(PendingDeletes.Delete delete, FileEntry file) {
    Ttl ttl = schema.properties().ttl();
    DataFile rows = FileWeights.getFile(file);
    if (ttl == null
        || schema.hasPrimaryKey()
        || HistoryLevels.getTier(rows.level()) == 0
        || !(delete.filter() instanceof Filter.Range range)
        || range.columnId() != ttl.columnId()
        || range.lower() != null) {
      return false;
    }
    Instant deleteTime = Instant.ofEpochSecond(delete.entry().epochSecond());
    Instant deadline = deleteTime.plus(MajorPlanner.MAX_PURGE_DELAY);
    ColumnBounds times = rows.bounds().findColumn(ttl.columnId());
    Value maxTime = times == null || times.hasNulls() ? null : times.max();
    Duration finalCutoff = Duration.between(Instant.EPOCH, ttl.computeCutoff(deadline));
    // A delete from the future comes from a wall clock that was wrong.
    return maxTime != null
        && maxTime.toLong() < RowTimes.toColumnUnits(finalCutoff, schema.getColumn(ttl.columnId()))
        && !now.isBefore(deleteTime)
        && now.isBefore(deadline);
  }
}
