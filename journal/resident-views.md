# Resident views, and aggregates by period

## Problem

Twelve one-core machines [did not hold](shards-on-machines.md) the busiest dataset of `telemetry`. Its rows were resident, but two kinds of statement still did work that grew with the dataset:

- **A panel on a view** planned 50 to 100 files and tested about 1,600 uncompacted entries. Each node also fetched and decoded the partial aggregates of every file that compaction wrote, in which five sixths of the groups were other shards'.
- **An aggregate of the last minutes** read every resident row of its window, 5 to 25 million on each shard.

## One mechanism

Both now start from an aggregate of an earlier version, and add the rows of the commits since. Resident rows already had exact versions for 90 s. `CommitLog` adds what those commits may have deleted, and a `CommitRange` scans what they added.
It retains those runs when it opens. If they are gone, or a commit was not stored, it reads the commits' files [only while the statement's version has them](bugs/delta-reads-deleted-files.md); otherwise the aggregate is not used.

| Question | Choice | Rejected, and not built |
|---|---|---|
| When are a view's groups computed? | For all keys of the node, every 6 s | For each tenant at its query. By the Zipf weights about 40% of the panels would miss, so the node would still need the partial aggregates of all files, and the p99 would not move. |
| Where are they? | On the heap, as packed columns in the memory cache. A chunk has a range of keys and up to 65,536 groups, in levels that halve in size. | In native runs like the rows. A scan of groups has no files to fall back to in mid-statement, so it would have to retain them when it is planned. Immutable arrays need no protocol, and three views take 7 MB. |
| Which times? | The last 100 buckets, and more if a quarter of the scans ask for it | Only samples. A shard loads its views before it has any. |
| A delete | Its keys are stale until the next update, within a second, which loads them again from the files. Their lookups read the files meanwhile, and a scan of all keys combines both. | Subtracting the deleted rows. Most are not resident, and `min` cannot be subtracted. |
| Which view? | The one with the fewest keys and then the longest buckets. If that is resident, no other is considered. | Comparing row counts, as for files. The first version did: a daily report then opened the files of the 5-minute view only to count them, and 13% of those reports waited for GETs. |
| Aggregates without a view | Results are cached by whole minutes of the time column, with their version. A delete that overlaps a minute makes it be computed anew. | Caching by ranges of commits: late rows make every commit cross a window's start. Caching the whole window: each new minute would read all rows again. |

A tenant's plan now depends on whether a view is resident, as its order already depended on resident rows. That follows the node's load, never the values of hidden rows.

## Keyed tables without the shard key

Every shard holds all of `positions`, because an upsert could move a row. A commit has three rows for each of 500 tenants, and each tenant got a run of its own. Rows of other shards' keys now share one partition, in runs of a whole commit.
A lookup of such a key scans that partition, so nothing is wrong after a move of shards.

Keeping only the key and the `LATEST BY` value of those rows was not built: a delete by tenant must find them, so they need its columns too.

## The collector on one core

With less work in statements, the pauses showed. A young pause took 10 to 17 ms whatever it copied, so G1 missed its goal of 20 ms and shrank the young generation to 48 MB. Every array of 512 KiB was humongous and started a marking cycle,
whose remark pause took 50 to 100 ms. A query node with fewer than four cores and no `-Xmx` now has regions of 8 MiB, a young generation of at least a fifth, and marks from 60% on.

*Wrong guess:* that larger regions alone would do. There were still 75 pauses a minute, because the live data lay just at the default threshold of 45%.

## Measurements

Twelve pinned one-core processes with 4 GiB on a quiet machine with 32 AMD EPYC cores, with the ahead-of-time cache. The full load began at once, with 60 s of rows preloaded. One run each; pairs are p50 / p99 in ms. No request failed, and no answer was wrong.

```sh
lockstep bench --workload telemetry --datasets 1 --tables 33 --writers 34 --query-rate 140 --history-rows 75000000 --preload-window 60s --warm-up 40s
```

| Measure | 0.6.0 | `52be2e4b` | Mostly due to |
|---|--:|--:|---|
| Panels | 10 / 284 | **5.0 / 34** | |
| `panel`; `depot_report` | 11 / 243; 19 / 474 | 4.7 / 26; 5.3 / 47 | Resident views |
| `last_days` | 166 / 1,463 | 58 / 640 | Resident views |
| `last_minutes` | 236 / 1,255 | 37 / 885 | Periods |
| `positions`, which needs neither | 5.6 / 100 | 3.8 / 25 | The collector, and a less busy core |
| `tenant_rows` | 84 / 397 | 133 / 344 | Slower at the median, probably because no view makes the node decode recent files any more |
| Cores of a node; of that, the compilers | 0.47; 0.09 | 0.29; 0.06 | |
| Pauses a minute; their sum in ms | 54; 769 | 11; 198 | The collector |
| Fetched by a node, MB/s | 4.2 | 2.1 | Resident views |
| Bytes received per byte ingested | 3.5 | **2.6** | Resident views |

The changes were not run apart, so the last column rests on which statements each can affect. Both ratios of bytes divide by the 28.2 MB/s that the second run ingested.

| Step, on three nodes of a busy machine | Before | After |
|---|--:|--:|
| Streaming rows into the aggregation instead of collecting 65,536, and updates every 6 s instead of 4: a node's allocation, MB/s | 83 | 50 |
| The shared partition: cores for applying commits and sweeping | 0.061 | 0.047 |

### Where the time goes

A node's 0.29 cores in the second column. The limit for its 85,000 events and 24,500 upserts a second, and 12 statements, is about 0.03.

| Work | Cores |
|---|--:|
| The compilers. At 12 statements a second, a sixth of the samples is still in interpreted or C1 code after two minutes. | 0.06 |
| Applying commits; a third of it is cache misses in the index of `positions` | 0.05 |
| Statements with a key, with forwarding and verifying JWTs | 0.04 |
| Statements of the whole dataset | 0.02 |
| Messages: 17 files and 34 of metadata a second, and forwards | 0.04 |
| Updating views | 0.015 |
| GETs and the disk cache | 0.01 |
| The collector, sweeps and timers | 0.02 |

### A restart and a slow node

Four pinned nodes with two shards, on a machine with a load average of 100 to 185; one run each.

| Change | Before | After |
|---|--:|--:|
| A starting node replays no sharded dataset, since it has no keys yet: ready after, s | 26 | 4.5 |
| A new owner loads all views with its rows: the panels' worst p99 of 5 s as it takes over, ms | 7,377 | 781 |
| The generator leaves an impaired node, as the shipped clients do. With one node stopped for 80 ms of each 100: the panels' p99 of each 5 s | 670, 340, 1,610, 817 | 845, 1,465, 95, 98; before the fault 95 to 140 |

The first pair is unfair: the earlier run also gave the nodes too many query threads, and so a synthetic load. A node is ready before it owns a shard, which took another 20 s and more.
So a slow node costs nothing once it is marked, which took 5 s, but ten times the p99 until then. Loading the key index's slots in one pass before a commit's upserts was not measured.

## Tests

`ResidentAggregateTest` compares both mechanisms with an engine that reads only files, under deletes of every kind, updates that move rows between tenants, backfills, compaction and old versions. It asserts how many scans used them, and that 200,000 rows are loaded once.
It caught each of three planted bugs: a view's scan that ignores deletes (3 cases of 3), a period that ignores them (2), and a scan below the view's floor (3).
`lockstep chaos` fails unless a resident view was scanned. A run with kills, pauses and a split had 370 such scans and no violation.

## Left to do

- A delete of one vehicle makes its shard compute all cached minutes again, which sets the p99 of `last_minutes`. Periods could also be divided by key.
- Every shard still receives all metadata, 0.8 MB/s here, and all columns of its rows, of which it keeps five.
- Sums beyond 64 bits, views of keyed tables, and views that do not group by the lookup key are not resident.
- A new owner loads its rows from the store, not from a peer. That peer is then the shard's only owner and has twice its load, and sending 700 MB would take its core as long as the load takes the idle one. This was not measured.
