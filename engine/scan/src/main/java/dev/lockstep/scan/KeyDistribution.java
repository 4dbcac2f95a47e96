package dev.lockstep.scan;

import dev.lockstep.format.filter.Value;
import java.util.List;

/**
 * How the rows of a scan are spread over one column, by the bounds of its files and row groups.
 *
 * @param quantiles ascending and distinct values that divide the rows about equally
 * @param maxDistinctCount an upper bound of the column's distinct values
 * @param isDecoded whether nearly all rows are in the memory cache, so that reading a row group
 *     again is cheap
 */
public record KeyDistribution(
    List<Value> quantiles, double maxDistinctCount, int splitCount, boolean isDecoded) {}
