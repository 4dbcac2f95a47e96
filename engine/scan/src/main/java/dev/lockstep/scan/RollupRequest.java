package dev.lockstep.scan;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.List;
import java.util.Set;

/**
 * Selects {@code columns} of the groups that satisfy {@code filter} in the partial aggregates of
 * one rollup.
 *
 * @param schema all columns of those partial aggregates
 * @param groupedColumnIds the table's columns that they hold unchanged, under the same ids
 * @param aggregator computes partial aggregates that are not stored, possibly after the scan ends
 * @param usesCachedPartials whether such aggregates may be computed and read
 */
public record RollupRequest(
    long rollupId,
    TableSchema schema,
    Set<Integer> groupedColumnIds,
    List<Column> columns,
    Filter filter,
    FileAggregator aggregator,
    boolean usesCachedPartials) {
  public RollupRequest withAddedFilter(Filter added) {
    return new RollupRequest(
        rollupId,
        schema,
        groupedColumnIds,
        columns,
        Filter.and(List.of(filter, added)),
        aggregator,
        usesCachedPartials);
  }
}
