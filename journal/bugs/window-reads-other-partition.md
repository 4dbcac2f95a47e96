# A window aggregate returns another partition's value

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), trying faults reported against other engines

## Symptom

With 1.1 million partitions, `sum(amount) OVER (PARTITION BY code ORDER BY kind RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)` was wrong in 1,099,984 rows.

## Cause

For a frame that covers its partition, DuckDB's `WindowConstantAggregator` finalizes all partitions of a hash group in one call. An order-dependent aggregate then sorts their rows together
(`sorted_aggregate_function.cpp`), in batches of `ordered_aggregate_threshold` rows, with the partition's index as a 16-bit key. In a batch that crosses index 65,536, the key wraps and the rows shift.

So the trigger is the size of one hash group: 70,196 keys that were chosen to share a group all got wrong sums.

## Fix

A statement with such a window (`SortedWindows`) runs with `ordered_aggregate_threshold = 1`, so each sort holds one partition.

## Failed attempts

The disabled `window_self_join` pass was blamed first. It only hides the defect, for the windows that it rewrites.

Ending the frame at `1000000000000000 FOLLOWING` avoids that aggregator, and took 0.23 s for the statement above. But an aggregate with its own `ORDER BY` then recomputes its partition for every row, which is quadratic.

The setting is not global, since `GROUP BY` would pay for it without having the defect.

## Cost

About 15 µs instead of 2 µs for each partition (plain DuckDB, one thread, one run each), also for the ordered aggregates elsewhere in that statement.

## Tests

`ManyPartitionsTest` failed without the fix. It also compares windows on 1.1 million keys with unoptimized DuckDB, as does every eighth seed of the cluster differential test (`ManyGroupQueries`).

DuckDB 2.0.1 repairs this defect, so `SortedWindows` was [deleted](../cached-analysis.md#workarounds-that-expire).
