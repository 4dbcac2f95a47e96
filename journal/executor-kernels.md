# Dictionary codes in the executor

## Problem

`dashboards` had a p50 / p99 of 3.1 / 19.5 ms against a target of 2 / 12, and collapsed on one-core nodes, which run only the
first-tier compiler (C1). In a profile, the scan took 42% of a statement's CPU time, expressions 20% and grouping 12%.
The scan turned each dictionary code into a string, which every operator then hashed or compared.

## Method

A harness that is not in the repository ran the workload's 47 statements on one thread, each with 50 selections: a median of
22,000 rows, and one of 500,000. The table had 1.1 million rows in 11 sorted files and 30 unsorted ones. Figures are thread CPU
time in ms, the least of several passes. The machine was saturated, and each figure is from one run; repeated runs differed by about 8%.

## Changes

Each row adds one change to the row above.

| Change | Mean | p50 | p99 | With C1 only: mean / p99 |
|---|--:|--:|--:|--:|
| None | 1.53 | 0.82 | 12.3 | 4.32 / 34.7 |
| Codes in typed arrays instead of behind a `VarHandle`; runs of rows are copied without an index list | 1.34 | 0.73 | 10.5 | |
| Vectors stay encoded; a join returns its build side as a dictionary; `DenseIndex` finds groups by code | 1.29 | 0.72 | 9.7 | |
| `MemoizingEvaluator`: one evaluation per distinct input or time bucket | 0.90 | 0.62 | 4.5 | 2.49 / 13.5 |
| `IN` lists compile without range sets; sums have no call per row; `Value` compares by a prefix (a separate commit) | 0.81 | 0.55 | 4.1 | 1.94 / 10.3 |
| Filters read codes in place; a two-way `CASE` is a copy and a patch | | | | 2.08 / 9.9 |

Encoded vectors gained little by themselves, because any expression decoded them again. The memo depends on them.
The last row shows no gain in time, and was kept for allocating 282 KiB per statement instead of 301.

The profile is now flat. Its largest entry, at 12 to 15%, is the loop that first reads a column from memory.
The slowest statement counts 500,000 distinct values, in about 10 ms. A cache of recent values was added for distinct counts of
few values; in one noisy run of `ExecutorBenchmark`, a count of only distinct values took 18 ms instead of 11.

## Rejected

| Option | Result |
|---|---|
| Batches of 1,024 rows instead of 2,048 | 2.11 ms against 2.08 with C1, and 236 KiB against 282 |
| On one core, a compiler directive that allows C2 for the kernels' packages only | In the harness, 1.37 ms against 2.49, for 4 s of compilation instead of C2's usual 19. On a node with every duty at 40 queries/s, in its second minute: statements took 28% less CPU time, but the node 7% more, and the backlog after its start lasted longer |
| Cached partial aggregates per segment | Not built. Filters differ in tenants and times, so each shape needs a cube by both, and most pairs of dataset and shape recur less often than compaction replaces a recent segment |
| Aggregating below a join | Not built. With the build side as a dictionary, a join adds about as much time as the early aggregation would take |

Parallel aggregation now starts a thread per 65,536 rows. Its gain is still not measured, for lack of idle cores.

## Plans at a cold start

`IN` lists were padded to a power of four, so a statement had up to six plans. A list is now shortened to one slot per type of element.
For the 47 statements on a new JVM with C1, that cut the plans from 283 to 142, and their CPU time in the node and DuckDB from 13.7 to 4.7 s.
Three plans per statement remain: for `store_id = 1`, for a list, and for no filter. Lists of parameters still have one plan per length.

A plan takes about 8 ms of an idle core in DuckDB. Planning without DuckDB's optimizer would save about a fifth of that; it was not built.

## Result

One run of `bench --workload dashboards --history-rows 2000000 --warm-up 60s --duration 30s`, with two nodes at raised priority on the
saturated machine, had a p50 / p99 of 2.9 / 10.3 ms. The p50 misses its target. The cheapest pages, which take about 0.13 ms in the harness,
had a p50 of 2.0 to 2.2, so most of the median is not in the kernels. The p99 was 3.3 s in the first 10 s, 47 ms in the next 10, and then 12.
