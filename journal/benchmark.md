# The benchmark's checker, peer and limit

All timings here come from a shared 32-core machine with a load average of 10 to 45, one run each.
They guided the choices below; the comparable figures are in docs/benchmarks.md.

## Checking every answer at its version

A soak answers millions of queries, each at a version that the generator learns only from the response,
often before the commit with that version is acknowledged. Only the last option was built.

| Option | Assessment |
|---|---|
| Check only that a rollup equals its events | Passes a commit that is lost or applied twice as a whole, and any stale read. |
| Record the history and check it afterwards | 90 minutes at 1x are 540 million rows, and a violation shows only at the end. |
| A multi-version model | Needs its own snapshots and cleanup, which is the code under test again. |
| Replay in version order | One mutable state per dataset. Responses wait until no request in flight can precede them. |

The model keeps a count, an amount and the last changing version per cell. That version is enough to
tell a true conflict from a false one, and to detect a commit that should have been refused. Old buckets
merge into days, so memory follows the number of customers. One generator for all of 10x held 2.9 GiB after
a collection, with a backlog of requests. The oracles are checked against DuckDB in `BenchRunTest`.

Two choices in the workload keep it from flattering the engine:

- Customers are dealt to writers in turn, not in ranges. The minimum and maximum keys of concurrent
  commits therefore overlap, and bounds alone cannot rule out a conflict. The first run against a cluster
  showed the cost: commit p50 was 1,237 ms with the full mix and about 140 ms with appends, at 0.05x.
- The base is the writer's previous commit, 2 s old, not the latest version.

## The limit

A slow limit would make the ratio to it meaningless. Query p50 at 0.5x:

| Variant | ms |
|---|---|
| A new connection per query, and a second statement that reads the version | 10.2 |
| A connection per thread | 12.2, under more foreign load |
| Also, the version is read only if a commit overlapped the query | 6.8 |

The first guess was that a new connection cost 2 ms. In isolation it costs about 0.3 ms. The rest comes
with idle time or a change of thread: one panel took 3.1 ms in a tight loop on one thread, and 4.6 to
5.0 ms with 3 ms of sleep between queries, on every kind of thread pool. Cold CPU caches are the likely
cause. Tight-loop timings of DuckDB understate what an open-loop query pays.

## The peer

At 0.05x (5 commits/s, 33 queries/s, profile `s3`):

| Variant | Commit p50 / p99, ms | Query p50 / p99, ms | Cores of the peer's process | PUTs per commit |
|---|---|---|---|---|
| First version, 10 s warm-up | 3,031 / 14,524 | 249 / 1,353 | 8.0 | 201 |
| No spurious Nessie retry; manifests before the lock; manifest list in parallel; 40 s warm-up | 796 / 1,727 | 210 / 684 | 9.6, profiled | 196 |
| Hadoop's XML defaults hidden from the writer threads; 30 s warm-up | 391 / 686 | 163 / 340 | 5.2 | 198 |
| The same, compacting at 40 files instead of 10 | 380 / 603 | 171 / 394 | 5.1 | 190 |

- The first version retried every Nessie commit: `toAddedContentsMap` throws when nothing was added.
- A fifth of the Java samples was Hadoop's `Configuration` loading XML for each Parquet file. Shadowing
  only `core-default.xml` changed nothing; hiding all default files did.
- Compacting less often saves few PUTs and slows the main number, so the default stays at 10 files.
- A query on a table that changed needs four GETs in sequence (table metadata, manifest list, manifests,
  data), and no cache can hold them before the commit is known.
- With 8 cores, the preload deadlocked: Iceberg's class initializers pinned all carrier threads. The peer now
  runs Iceberg on platform threads.

## Weaknesses of the first comparison

Measured on a dedicated 32-core machine at 1x, one run each.

- **The limit stalled.** With one schema per dataset, all datasets shared one transaction manager. One database per dataset took
  query p50 / p99 from 9.9 / 43 to 7.0 / 22 ms. The stall of 1.2 s recurred only in the old variant's warm-up, so
  contention on that manager is the likely cause, not a proven one. Three later runs had a p99 of 20 to 21 ms.
- **Historical queries hit the cache.** Doubling the history to 20 million rows with 128 MiB per node left 0.8% misses. The guess that the
  nodes' heap caches held the preload was not enough: a restart left 0.3%. The cache holds column chunks, and the query reads three
  narrow columns. With 24 MiB, 25% missed at `b68c25e`, but only 5 to 8% at `af88668`, so misses are now reported as their own series.
  The restart has a cost at 0.15x, where the caches are still cold after 30 s and the query p99 is 88 ms.
- **The systems were not treated alike.** One comparison left the preload in the nodes' caches while the peer's query cache was empty, and had a
  query p99 ratio of 10.7. The next restarted the nodes with 24 MiB each against the peer's 256 MiB, did not alternate, and had 3.4. With empty
  caches of equal size and alternating runs it is 4.2, and the historical ratio went from 1.5 to 2.8. The belief that the peer started warm was
  wrong: its queries never shared the writers' cache. A warm start for both was not built, because the history would then sit in the nodes' heap
  caches, which `cache-size` does not bound.
- **Full load on a new JVM never drained.** `retail` on the code of `d8cf62a` had a p50 above 10 s. With a rising load in the warm-up,
  it had 21 / 72 ms at `b61f032`. The ramp applies to every system.
- **Two clusters on 16 cores each** both collapsed at 1x, on a contended host, so full-size runs do not share the machine.

## A generator that resolves 0.1 ms

The target p99 is 4 ms, and the generator itself added more than 1 ms. Reading it showed a second fault: a query's latency
included the replay of the model, which ran on the request's thread under the lock that the next request needed.

The client is now HttpCore's blocking connection, on one platform thread per request. That thread starts 5 ms early, and spins
for the last 0.15 ms. The replay runs on other threads, and the generator uses ZGC. These changes were not timed one by one.
Loopback round trips in µs, p50 / p99, after 20,000 requests:

| Pause between requests | One byte on a plain socket | A query to the stub |
|---|--:|--:|
| None | 99 / 158 | 145 / 225 |
| 1.5 ms, as at 1x | 124 / 216 | 196 / 361 |
| 20 ms, as `stub_query` | 158 / 1,402 | 329 / 569 |

A hand-written HTTP client could therefore gain at most 0.07 ms at 1x. In the first short runs, `stub_query` had a p50 of 1.5 ms. With
thousands of stub requests before the warm-up, so that the client is compiled, and with less foreign load, it had 0.4 to 0.55 ms.

## A model for 77 statement shapes

| Option | Assessment |
|---|---|
| The same SQL on a second DuckDB | Not independent of the engine's fallback, and as expensive as the system under test. Used only to test the oracles. |
| Raw rows in the model | A query selects 55,000 rows on average, which is 37 million rows/s at 1x. Not built. |
| Cells by store, minute and product, with a few relational operators | 0.9 to 1.4 ms per query. Chosen. |

The cost is that text and NULL columns are functions of the store or the product, so they are more correlated than real ones.
A join across datasets reads only columns of the other dataset that upserts never change, because each dataset is replayed alone.

Fixed time ranges cannot give a stable row count, since the hottest dataset has 31 times the rows of the smallest. Each query draws a
log-normal row count instead, and selects stores and a time range to match. Over 36,000 queries on the model at 1x, a deviation of 1.6 gave
a p50 / p99 of 20,700 / 605,000 rows, and 1.5 gave 20,800 / 517,000. Of those queries, 36% cover a whole dataset.

## Tuning PostgreSQL for the dashboards

PostgreSQL 18, `--workload dashboards --scale 0.1`, 20 s, two alternating runs of each variant:

| Variant | Query p50, ms | Query p99, ms | Cores |
|---|--:|--:|--:|
| Indexes by store and time, and by time; four parallel workers | 18.0, 18.8 | 282, 249 | 3.6, 3.6 |
| Also an index by product, and statistics on time buckets (chosen) | 18.0, 17.7 | 213, 182 | 3.3, 3.4 |
| The same without parallel workers | 18.4, 19.4 | 299, 253 | 2.7, 2.8 |

The index took the worst anti-join from 2 s to 0.11 s. BRIN, partitioning and materialized views were not tried. By extrapolation,
1x needs about 33 cores, so a comparison on 32 needs a lower scale as well.
