# Heap scans, and the tail of query latency

The heap scan was replaced in `58f073c`; see [one-scan.md](one-scan.md).

## Problem

A panel reads two or three files of a few hundred rows, and a compaction job about sixteen. DuckDB spent 7.5 ms on such a panel and 16 to 18 ms on such a job, almost all of it on parsing the generated SQL, opening files and planning joins. Tables in memory ([hot-tables.md](hot-tables.md)) did not help: applying a commit to one costs as much as a panel.

## Method

Four nodes of 8 cores (AMD EPYC virtual machines), three catalog servers, one store with profile `s3`, and a separate load generator: `lockstep bench --history-rows 2000000`. This history fits the caches, so the historical queries say nothing. A round trip between these machines took about 2.3 ms. Stages are from the slow-query log with a threshold of 1 ms. Every figure is from a single run, and changes were measured in groups: **no change has a gain of its own**, except where a stage isolates it.

## Result

| Build | Load | Measured | Query p50 / p99, ms | Node cores | Queries per core-second, ingest included |
|---|---|---|---|---|---|
| Before | 0.7 | 4 min | 29.8 / 201 | 17.2 | 27 |
| Changes 1 to 4, and [the runtime settings](node-runtime.md) | 0.7 | 1 min | 22.7 / 77.5 | 10.4 | 45 |
| Also changes 5 and 6 | 1 | 6 min | 23.7 / 143 | 15.5 | 43 |
| Also change 7 and a fixed heap, on a fresh store and a newer commit path | 1 | 6 min | **23.8 / 88.7** | 12.4 | 54 |

Short runs flatter: the event windows take ten minutes to fill. In the third run, p99 was 67 to 113 ms in the ten-second windows of the first 110 s, and 119 to 186 ms from 160 to 280 s. That run also includes one full collection that a heap histogram forced. In the last run, 31 of 36 windows were under 100 ms, the worst was 153 ms, and there was no upward trend. No run was long enough to fill the event windows.

## Changes

1. **Small scans merge in Java.** Up to 50,000 rows of small files are decoded once, column by column. Java applies the filter, key deletes and simple predicates, and passes at most 20,000 values to DuckDB through a table function. Anything else falls back to SQL. A panel's `execute` stage went from 7.5 to between 3.9 and 5.0 ms, and its `fetch` stage from 0.6 to about 1 ms.
2. **Small compaction jobs use the same merge** and the staging encoder, and skip the GET for inputs that the node has. Store GETs fell from 189 to 41 a second.
3. **Appended rows are read beside a table in memory** instead of being inserted first. The `fetch` stage of recent-event queries went from 4.4 to about 1.2 ms.
4. **Owners fetch large compaction outputs before their commit.** Otherwise the first query of each row group waits for two GETs in sequence. After this, at most 0.2% of statements missed the cache.
5. **Metadata is pushed when its pack is sealed.** Pushed after the publication, it raced with the first query. The `plan` stage on followers went only from 0.8–1.3 to 0.9 ms, against 0.4 ms on the sequencer's node, so misses remain.
6. **A commit's files stay in memory.** The prefetcher used to write each one to disk, and a restarted node took up to 80 s to delete them. That deletion is now in the background.
7. **Rows are sorted by the column that queries look up.** Without declared clustering, files were sorted by time, so a query for one tenant read its whole window. Once the busiest table outgrew memory, that took 50 to 83 ms at p50. A majority vote over scans now picks the first sort column, for compaction and for tables in memory, and the latter are reloaded after 300,000 unsorted rows. The price is that time no longer prunes inside a file. It was not measured apart from the fixed heap.

## A warm query by stage

At full load, in ms. The first two rows and the total are medians; the others are means for a panel.

| Stage | Measured | Floor |
|---|---|---|
| Client to node and back | about 4, as the remainder | 2.3, one round trip |
| Latest version (at load 0.7) | 10; 6.4 on the sequencer's node | Three round trips: sequencer, catalog leader, quorum |
| Bind and prune | 0.9 | 0.3, with no metadata miss |
| Decode and merge | 1.1 | Not measured |
| DuckDB | 3.8 | 2.6 on local tables, on another machine |
| Total | 20 to 24 | |

So on this network the median is set by the read barrier, and **the target of 15 ms is not met**. DuckDB's profile is flat: its parser, `malloc` and the filter on tables in memory lead, and no function has more than 5%.

## Wrong guesses

- A median near 40 ms suggested delayed acknowledgements. No such stall showed: the stages and round trips account for the time.
- A cold cluster seemed to need a warm-up routine. With less CPU for each query, it took the full load from the start and was under 100 ms at p99 after 40 s. None was built then, and [that was wrong](warm-up.md). The first ten seconds still have a p99 of 1.7 to 5.6 s.

Scans of large files have since [moved to the heap too](decoded-row-groups.md).

Not tried: several read barriers in flight, reusing prepared statements now that the text of a small scan is nearly constant, and a disk cache that resists large scans.
