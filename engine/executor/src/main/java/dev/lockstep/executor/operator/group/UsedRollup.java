package dev.lockstep.executor.operator.group;

import dev.lockstep.executor.operator.ScanOperator;
import java.util.Set;

/**
 * The materialized view from which an aggregation reads the table at {@code tableIndex}.
 *
 * @param groupedColumnIds the table's columns that its groups hold unchanged
 * @param groups the scan of those groups
 */
public record UsedRollup(
    int tableIndex, long rollupId, Set<Integer> groupedColumnIds, ScanOperator groups) {}
