# Making queries of views cheaper

## Problem

`rollups` ran at [1.50 / 5.2 ms](view-maintenance.md), against a target of 1.2 / 4. Choosing a view took about 40% of the executor's time,
some queries took 80 ms, and statements that DuckDB runs scanned all rows of a view's table.

## The slow queries

They were thought to have no fetch, because none counted a cache miss. The query log showed a burst every five seconds, with nearly all of the time in `fetch_ms`.
Compaction announces its outputs before it commits them, but the receiver parsed each file as it does a client's, which drops the partial aggregates.
The earlier test called the engine directly, and so skipped that step. Files that were only aggregated again were not announced at all. Both are fixed.

## Choosing a view

| Option | Result |
|---|---|
| Cache the whole rewrite by all parameter values | Not built. Tenants and windows vary, so it would rarely hit. |
| A rewrite with symbolic time bounds | Not built. Whether a range has partial buckets depends on its values. |
| **Cache all but the table's filter** | Chosen. The match records the parameters that it reads, such as a bucket's width, and holds while they and the table's rollups are equal. |

Comparisons of a bucket with a constant found their time range by a binary search of 53 evaluations. It now probes the likely result first. `time_bucket` ranges are exact, and need no second filter.

CPU microseconds per query, from one profile each of one node at `--scale 0.1 --query-rate 4000`, on a busy machine. The second build has unrelated changes too, so only the first three rows are these changes' own.

| Part | Before | After |
|---|--:|--:|
| Matching | 105 | 34 |
| The search for time ranges | 21 | 8 |
| The whole choice, with both | 234 | 163 |
| The executor | 537 | 447 |

The rest of the choice is mostly the opening of scans and the test of each file's bounds.

## Views in DuckDB

Rewriting the view's SQL into merges would repeat `Measure` in SQL, with its own rounding of averages. Instead, the Java executor computes the view, with the statement's filter on its columns,
and DuckDB reads the result as a row source. If no partial aggregate is usable or the result exceeds the memory limit, DuckDB reads rows as before.
A test deletes the table's data file to show that only partial aggregates are read. The time was not measured.

## Result

Two nodes on 32 cores at 1x, with the command of [the earlier comparison](view-maintenance.md#comparison). The runs did not alternate with the old build, and include other changes to the node and the executor.
The host withheld CPU time during the third. All answers were right.

| Measure | Earlier | Now |
|---|--:|--:|
| Query p50, ms | 1.50, 1.49, 1.51 | 1.25, 1.23, 1.58 |
| Query p99 | 5.11, 5.20, 5.16 | 4.50, 4.43, 5.10 |
| Slowest query | 81, 80, 78 | 11, 21, 17 |
| Node cores | 3.53, 3.66, 3.61 | 2.53, 2.47, 2.94 |

The target is still missed. In `RollupBenchmark`, with 252 million rows on three cores, the worst 90-day report was 142 times faster with views (753 against 5.3 ms, with an unaligned start), and commits took 0.91 to 1.00 of the CPU time.

## `dashboards`

Its profile has no dominant cost, and nothing was changed. Of 660 microseconds per query in the executor, 550 are spread over scans, grouping and joins, 62 go to parsing and the plan cache, and 46 to creating operators.
The slowest panel counts distinct values, and spends about 40% of that accumulator's time growing its hash set.
