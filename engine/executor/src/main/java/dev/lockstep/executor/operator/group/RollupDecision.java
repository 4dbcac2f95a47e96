package dev.lockstep.executor.operator.group;

import dev.lockstep.format.schema.TableName;

/** Whether an aggregation reads the partial aggregates of a materialized view. */
public sealed interface RollupDecision {
  /**
   * It reads those of {@code aggregatedFileCount} files, and the rows of {@code rawFileCount}
   * others.
   */
  record Used(TableName view, int aggregatedFileCount, int rawFileCount)
      implements RollupDecision {}

  record Unused(TableName view, String reason) implements RollupDecision {}
}
