# Idle cores in every operator

## Problem

Only aggregation started workers, and only after 32,768 rows had passed its joins. Over 25 million rows, the latest row per key took 6.7 times as long as
on plain DuckDB, and `DISTINCT ON` 5.4 times. Both used one of eight cores. Workers were not charged to their tenant, and the first statement kept all cores.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| When workers start | The source of a pipeline reports its work, in which eight tested rows count as one returned row. The consumer forks from that callback, so even a scan that returns nothing is shared | An estimate before the first row: every short statement would visit its splits twice |
| Ties and pages | Each batch has a position, and collected rows are put back in that order. `ORDER BY ... LIMIT ... OFFSET` chooses the same tied rows as on one thread | Breaking ties by all columns, which weakens the threshold that prunes the scan |
| Sorts, windows, merging top rows | One routine divides the rows, by sampled bounds or by hash, and runs the serial code on each part | Parallel merge sort, which would serve only sorts |
| Many groups | A thread moves its groups into 32 shared partitions whenever its table reaches 1/64 of the memory limit | Merging at the end, which holds each group once per thread |
| Join builds | Rows are collected in parallel. One integer key with a narrow range indexes an array. Other unique keys claim slots by compare-and-swap. Repeated wide keys stay serial | Partitioned tables, which make every probe hash twice |
| Outer and semi joins | Forks share the match flags, and the last to finish returns the unmatched rows | |
| Sharing cores | The cores without a statement are divided among tenants, and then among their statements. A worker above its statement's part sleeps for 10 ms after each 0.1 ms | Sleeping until a core is free: a checkpoint can be reached inside a lock that another statement needs |

A pipeline whose rows go straight to the client still runs on one thread, apart from its decoding and its join builds.

## Gain

Eight cores of a shared machine, whose load average was 35 before and 12 after. So compare the ratios and the CPU times. One run each, with the median of three executions.
The columns are `46219b9a` and `a5422963`; the planner is the same in both.

| Query | ms | Ratio to DuckDB | CPU ms |
|---|--:|--:|--:|
| Latest row per truck, `QUALIFY` | 1,658 → 66 | 6.7 → 0.34 | 1,663 → 393 |
| The same, `DISTINCT ON` | 2,379 → 60 | 5.4 → 0.17 | 2,590 → 320 |
| One day of readings joined to diagnostics | 970 → 376 | 3.1 → 1.5 | 1,506 → 1,503 |
| TPC-H q13, an outer join | 718 → 164 | 7.8 → 1.7 | 763 → 933 |
| TPC-DS q97 | 217 → 105 | 2.7 → 1.4 | 210 → 290 |
| Daily driving duration, 430,000 groups | 267 → 188 | **0.43 → 0.71** | **553 → 1,013** |
| `lag` over 8 million rows, which now fits in Java | **401 → 901** | **1.7 → 3.5** | |
| Geometric mean of 147 queries | | 1.01 → 0.55 | |

The first two rows also gain from choosing each key's best row within a batch before any row is copied; the CPU column shows that part.
The two losses led to [key ranges](key-ranges.md). The `lag` statement took 225 to 283 ms in later executions, so most of its loss is warm-up.

## Beside dashboards

300 lookups a second for 5 s, alone and then beside a loop of one large statement. One run each, at a load average of 33 to 77.

| Large statement | Cores that it may use | p99 alone / beside, ms | Its own time, s |
|---|--:|--:|--:|
| Cached, 25 million rows | 8 | 5.3 / 15.5 | 0.13 |
| | **4** | 4.9 / 8.2 | 0.14 |
| | 2 | 4.2 / 6.6 | 0.23 |
| From the disk cache, 254 million rows | 8 (three runs) | 10.1 / 16.3, 5.1 / 11.7, 4.4 / 8.4 | 4.7 to 8.1 |
| | **4** | 3.7 / 5.1 | 4.8 |
| | 4, with two decoders instead of one | 4.6 / 9.1 | 3.7 |
| | 2 | 4.6 / 6.6 | 5.4 |

Pausing a worker when a statement starts is too late, because the request has already waited for the kernel to wake its threads.
So half of the cores stay idle for 100 ms after any statement without workers has ended.

**The target of twice the p99 is not met reliably.** At `c4416c10` on a quieter machine, four runs beside a scan of three columns of 254 million rows gave
2.0 / 5.0, 1.2 / 3.2, 1.1 / 2.2 and 1.1 / 2.6 ms. The median rose by at most 0.1 ms, and no request failed. The cause of the rest was not isolated.

## Tests

`ExecutorDifferentialTest` runs each statement once more with 1 to 8 rows per worker, and delays threads at their first checkpoints, so that the
statement's own thread does not take all rows of a small table. Its first run found that the forks of an outer join did not share their flags.
