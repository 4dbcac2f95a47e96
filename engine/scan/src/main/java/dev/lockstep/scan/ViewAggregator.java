package dev.lockstep.scan;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Computes and merges the groups of one materialized view, in the form of its partial aggregates.
 * Its methods throw if an expression fails on a row. Thread-safe.
 */
public interface ViewAggregator {
  /** Returns the columns of the table that the view reads. */
  List<Column> getSourceColumns();

  TableSchema getGroupSchema();

  /** Returns the table's columns that the groups hold unchanged, under the same ids. */
  Set<Integer> getGroupedColumnIds();

  /** Returns the length of the view's buckets of a column in its unit, or empty if it has none. */
  OptionalLong findBucketLength(int timeColumnId);

  /** Returns the groups of {@code rows}, which have the {@link #getSourceColumns}. */
  Batch aggregateRows(ScanContext context, BatchSource rows);

  /** Merges the equal ones of {@code groups}, and sorts them by {@code keyColumnId}. */
  Batch mergeGroups(ScanContext context, BatchSource groups, int keyColumnId);
}
