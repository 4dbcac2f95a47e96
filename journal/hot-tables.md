# Hot tables

Removed in `9cefd86`, with the result cache and `QueryBenchmark`; see [duckdb-processes.md](duckdb-processes.md).

## Problem

A hot table gains 15 small files or deletes a second, and is compacted every few seconds. On files, each of those adds to every query, and each compaction makes the cached files useless. With all files cached, dashboards took 4.4 times as long at p99 as on local DuckDB tables.

## Options

| Option | Verdict |
|---|---|
| Keep the uncompacted tail in memory, and merge it with compacted files in each query | Not built. Every query would still pay for the merge, and every compaction would need a fetch. |
| Keep the whole table in memory, merged, with a version range on each row | Right for rollups and dimensions; impossible for raw events |
| **The same, for a region: the whole table, or its rows from some time on** | Chosen |

Each row carries the sequence that added it and the sequence that removed it, so a read at any version since the load is a filter on two columns. The table follows user commits only. Compaction changes no row, so it costs nothing here. An upsert whose new row lies outside the region still removes the old row inside it.

It is only a cache. A version before the load, a filter outside the region, a changed schema or a failed update all fall back to files, and a load runs in the background.

## Each step alone

`./mvnw -pl query -am test -Dquick -Dtest='QueryBenchmark#measureDashboards'` makes 300 commits to three tables (append, overwrite, upsert), compacts every 45, and runs four statements after each. The variants alternate for each statement, on one thread, with all files local, and every answer is compared with that of the local tables.

Each cell is p50 / p99 in ms over 900 statements, on a shared 32-core virtual machine. The first run predates the second policy of the next section.

| Variant | Load average 40 | Load average 120, two runs | |
|---|---|---|---|
| Local DuckDB tables (the limit) | 3.6 / 17.7 | 3.3 / 23.6 | 2.6 / 15.0 |
| Files | 10.0 / 77.8 | 12.2 / 105.0 | 9.1 / 75.5 |
| In memory, updated by the first query after a commit | 10.4 / 44.3 | 11.0 / 59.8 | 8.2 / 48.0 |
| Also updated by the prefetcher | 6.0 / 37.7 | 8.7 / 48.3 | 6.1 / 36.8 |
| Also the result cache (2.4% hits) | 5.9 / 38.7 | 8.4 / 51.6 | 5.8 / 38.9 |

The p99 is 2.0 to 2.5 times the limit, so the target of 2 is not met. In the first run, the statements that had to apply commits themselves spent 21 ms on that at p99.

The result cache gains almost nothing when every table changes between most statements. It stays on for tables that change rarely.

## The cost of updates

The wrong guess was that applying a commit is cheap. It is one or two DuckDB statements for each table, and each costs as much as a panel, mostly in parsing and planning. The figures below are thread CPU time on a cluster at a fifth of the reference load (`lockstep bench --scale 0.2`). The machine was overloaded, so latencies from these runs mean nothing.

| Policy | Updates, cores | Dashboard statements, cores |
|---|---|---|
| Apply each commit to every table that was queried in two consecutive commit intervals | 1.3 | 0.9 |
| Read files instead if at most 12 entries and 50,000 rows remain after pruning and all are cached; apply commits in batches of 16 unless statements need the table in memory | 0.7 | 1.1 |

With the second policy, the table in memory serves the statements that would otherwise wait for a GET, typically just after a compaction. It has a price where statements outnumber commits: in the table above, p50 rose from 1.7 to about 2.5 times the limit. Updating at once when a table has three or more statements for each commit should recover that, and is untested.

- A batch of overwrites took 23.5 ms as one `CASE`, and 8.6 ms as a join. The batches were smaller in the second run.
- With a plain lock, each waiting statement applied its own increment, and waits reached 4 s under overload. Now one thread applies the newest pending version for all of them.

For reusing aggregates across versions, see [partial-aggregates.md](partial-aggregates.md).

[Small scans](heap-scans.md) and [lookups](decoded-row-groups.md) have since moved to Java. These tables now serve only scans that keep many rows, and are dropped after 30 s without one.

## Memory

A ten-column table took 0.3 MB at 500 rows and 0.8 MB at 63,000 rows of very regular data. The engine estimates sizes from row counts and types, and evicts by that estimate. DuckDB's memory limit is the hard bound: beyond it, tables spill to disk. A table is reloaded when more than half of its rows are removed.
