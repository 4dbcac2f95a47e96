# The workload `telemetry`, and where its time goes

## Problem

4 PB in two years is 36,000 rows per commit, and `fleet` has 1,000. Its model keeps tree maps by tenant, and its generator an object for each row, so neither reaches 3.6 million rows a second with 100,000 tenants.
The new workload had to check every answer at that rate, on a few cores.

## Decisions

- **A tenant's size is its number of vehicles,** and all 504,000 vehicles report alike. A row is then one uniform draw, and the model is dense arrays by vehicle: one for each day, and for each of the last 70 minutes.
  A commit touches one or two of them. A query sums a tenant's consecutive range. All of it takes about 1 GB.
- **Each vehicle has one hour that may be replaced.** Exact overwrites of any hour would need 24 times the cells. The engine cannot tell the difference.
- **Raw reads count speeding events.** The speed is a function of the distance, so the model needs one more counter, and no view can answer them.
- **The runner is shared.** The checker, the schedule, the reports and most statements are those of `fleet` and `rollups`. Only the batches, the model and the commit's encoding are new, and the last works for every workload.
- **Parquet commits come from DuckDB.** The engine's own writer names columns by id, and a user's file would not come from it.

## The generator's cost

At scale 1 with a tenth of the history, on four shared cores, against a stub server on the same cores. The stub reads each commit, and returns 30 fixed rows for each query, so the model computed every answer and reported it as wrong.

| Generator | Commits/s of 100 | Commit p50; p99, ms | Cores |
|---|--:|--:|--:|
| An object for each row, and a boxed value for each cell | **56** | Over 14,000; 23,000 | 2.6 |
| Rows drawn again from a seed at each access, and 64-bit columns without boxing | **100**, with 651 queries/s | 29; 112 | **2.2**, with the profiler |

The first guess was that 170 MB/s of short-lived rows is harmless. But the checker keeps every commit that follows its slowest read. After a slow start the generator never recovered, probably because those rows filled its heap; a struggling cluster would cause the same.
The two changes were not measured apart. A commit's latency includes drawing and encoding its rows, about 10 ms.

## Where the time goes at `b2c60c28`

Two nodes with heaps of 3 GiB, one store with the `s3` profile, the catalog and the generator shared four cores. Other jobs used those cores too, so the times are upper bounds, and each row is one run.
The nodes had no synthetic warm-up, a retention period of 20 s and 512 MiB of disk cache. No answer was wrong, and no request failed unless stated. Pairs are p50 / p99 in ms.

```sh
lockstep bench --dir D --workload telemetry --scale 0.05 --preload-window 60s --warm-up 30s --duration 120s
```

| Scale | Commit | Panels | `query` p99 | Whole datasets p99 | Commits/s | Node cores | Node µs per row | Write amplification |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.025 | 232 / 451 | 9.9 / 113 | 120 | 252 | 2.5 of 2.5 | 1.2 | 13.2 | 3.7 |
| **0.05** | 300 / 3,971 | 37 / 573 | 601 | 871 | 5 of 5 | 2.6 | 13.7 | 4.2 |
| 0.1, with a window of 20 s | Over 22,000 at the median | Over 8,000 at the median | Over 30,000 | | 3 to 10 of 10 | | | |
| 0.05 at `86b31639` | 147 / 467 | 4.7 / 49 | 83 | 166 | 5 of 5 | 1.2 | 7.1 | 2.5 |

**The highest scale that `b2c60c28` held is 0.05,** in that it kept the rate without a failure. It missed the p99 targets of 50 ms for panels and 400 for commits even at 0.025. At 0.1, about 100 requests failed in every 10 s, and the run was stopped before its audit.
In the last row, two consecutive intervals had a commit p99 above 2 s, and most others one near 250. An earlier run had such a pair too; the cause was not found.

The next table is the run at 0.05. Shares are of the four cores, from `/proc/stat`, and include the other jobs; the run's own processes used 3.2 cores.

| Phase | Limit | Time, or p50; p99 | Against the limit | Computing | Kernel | Disk | Idle | Why the last were last |
|---|---|---|---|--:|--:|--:|--:|---|
| Loading 34 million rows | 8.5 s, at a guess of 1 µs per row | 92 s | 11x | 79% | 14% | 0% | 5% | Not separated |
| Queries of the first 10 s | As below | 4,272; 12,526 ms | | 90% | 9% | 0% | 0% | No idle core: compilers, cold caches, and the load's compaction |
| Panels | The stub's 0.4; 8.9 ms | 37; 573 ms | 100x; 65x | 78% | 13% | 0% | 8% | The first 40 s, which had p99s of 490 to 970, against 210 to 390 later |
| Commits | One PUT: 30; 120 ms | 300; 3,971 ms | 10x; 33x | | | | | The first 20 s still worked off the warm-up's backlog; later p99s were 560 to 1,940 |

The machine was computing, so each request needs less work. The store was read at 29 MB/s for 5.4 MB/s of ingest.

## The profile after the first changes

At `37e04384`, with sealing in one step, deletion vectors, resident tables and [outlier files](time-outliers.md), the nodes took 9.0 µs per row at 0.05. These are shares of their Java samples:

| Work | Share | Largest parts |
|---|--:|---|
| Compaction | 24% | Encoding 8%, partial aggregates 2.5% |
| Queries on files | 20% | Matching the filter 8%; a row policy's extra count 4% |
| Resident tables | 13% | Applying commits 8% |
| The store's client | 11% | |
| Staging commits | 9% | Encoding 3% |
| Sequencer and commit protocol | 8% | |
| Decoding new files ahead | 6% | |
| Verifying JWTs | 2% | |

The busiest table stored 22.7 bytes a row, and commits staged 28. A cold read of a tenant's 30 days opened all 21 files of that time: 77 GETs and 10 MB for raw rows, and 21 to 26 GETs and 1 to 9 MB through a view.
**That count of files is what grows with the scale,** and a quarter of the queries reach back for days. At scale 1, the busiest table seals a file about every 3 s.
