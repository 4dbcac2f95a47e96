# Where materialized views are maintained

## Problem

[Partial aggregates per file](materialized-views.md) cost commits nothing, but a query must merge them with recent rows. Maintenance in the writer's commit is the opposite trade.
Neither had run under a whole workload, so `rollups` was added to the benchmark.

## The alternative

Commit `d14ae56f` has it, behind the environment variable `MAINTAIN_VIEWS_IN_COMMIT`; the next commit removes it.
Each view is a keyed table of groups. A commit aggregates its new file in the Java executor, reads the stored groups at its base version, and upserts the merged ones.
The upsert's conflict check keeps the view exact.

It has only what the workload needs, which favors it: no upserts or partial deletes of the base table, which would have to read old rows, and no backfill.
It has no rewrite either, so the depot report names its view. Its merge uses boxed values, and could be faster.

## Comparison

Two nodes on 32 cores at 1x, three alternating runs of `979dfb9e` and of the prototype applied to it. All 34,068 answers of each run were right, and no request failed.
The host withheld CPU time during the prototype's first run. The runs are short, and the history is a fifth of the default.

```sh
bin/lockstep cluster up --dir D --store-profile s3
bin/lockstep bench --dir D --workload rollups --history-rows 2000000 --preload-window 1m --warm-up 30s --duration 20s
```

| Measure | Partial aggregates | In the commit |
|---|--:|--:|
| Query p50, ms | 1.50, 1.49, 1.51 | 1.37, 1.28, 1.28 |
| Query p99 | 5.11, 5.20, 5.16 | 5.74, 5.00, 5.08 |
| Slowest query | 81, 80, 78 | 122, 17, 19 |
| Report over all tenants, p50 | 1.84, 1.87, 1.85 | 1.56, 1.45, 1.48 |
| The generator's own p99 | 1.8, 2.0, 2.0 | 3.0, 3.0, 2.8 |
| Commit p50 | 54, 56, 56 | 69, 67, 67 |
| Commit p99 | 123, 132, 130 | 186, 172, 168 |
| Node cores | 3.53, 3.66, 3.61 | 5.62, 4.81, 4.88 |
| False conflicts, % of commits | 0 | 1.5, 1.4, 1.3 |
| KiB written per commit | 135, 135, 131 | 196, 193, 203 |

In a profile of one node, the prototype's commit handler took four times the CPU samples, 1,119 against 277. Of the 808 for views, 381 read the stored groups.

## Decision

Partial aggregates stay. The p99 is equal, and 0.2 ms at the median does not pay for a third more cores, slower commits and conflicts between appends.
Both miss the target of 1.2 / 4 ms.

## Changes to partial aggregates

The profiles are single runs of one node with two hot datasets, on four cores of a busy machine, so small differences are noise.

| Change | Its own effect |
|---|---|
| A node aggregates packed files of at least 8,192 rows in memory, in the background, once a query asks for their view | Samples in execution fell from 489 to 450, for 5 in the background. The report over all tenants: p50 3.43 to 3.25 ms. |
| New stored partials are preloaded with their file | Measured together with the above. Queries that waited for the store: 1 of 6,053 before, none after, and none in the runs above. |
| Views share the binding of parameters, keys are matched before filters, and a range without a whole bucket ends the match | Samples in the rewriter fell from 210 to 152, but in the whole choice of a view only from 430 to 404. The latency did not change. |
| An aggregation of an aggregation becomes one | Not measured alone. That report took 2.1 times the median query before it, and 1.2 times in the runs above, where most datasets are smaller. |

The wrong guess was that recent rows made the report slow. With them aggregated, it still built the view's groups, about 11,000 for 49 result rows.

Storing partials of packed files was not built: compaction would aggregate for every view at each merge, queried or not.

[The cost of choosing a view, and the slowest queries,](view-choice.md) were addressed later. Most files of single commits are still too small to aggregate.
