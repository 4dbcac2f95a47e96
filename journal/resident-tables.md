# Resident tables

## Problem

A replica followed files. It received and decoded each row again whenever compaction rewrote it, and each query pruned the whole backlog and resolved its deletes.
On one core at 100 commits/s, that cost 0.25 to 0.31 cores, and left 1,020 queries/s with G1. A prototype for `fleet`'s integer columns answered 3,620.
It had no NULLs, no budget and no floor, and read the first 5 columns of tables with fixed names.

The real load differs in kind: a commit has tens of rows for each of hundreds of tenants, some rows are days late or years ahead, and most panels go through a materialized view.

## Design

A resident table has the live rows from a time *floor* on, in the columns that scans read. One scan loads it, and then it applies the chain of `LastChange`, which skips maintenance.
It is only a cache. A scan names a content version, and whatever is not covered reads the files.

| Question | Choice | Rejected |
|---|---|---|
| Unit of storage | A *run*: one native block with rows of one partition, as offsets of 0 to 8 bytes. Eight runs below 24 rows merge, and eight below 192, so a row is written at most three times. | One sorted block per commit, merged in tiers. It needs no state per key, but its merges take long enough to need their own thread, and must then carry over deletes and index entries. |
| Partitions | 16 bits of a hash of the lookup key, which stays an ordinary column. Strings, NULLs and collisions need no special case. A shard's key range is then one more filter on the load and on applied rows. | A map of exact keys, which degenerates for unique keys. |
| Strings | A dictionary in each run. | One per table, which keeps deleted values, and needs a second form for many distinct ones. |
| Allocator | `malloc`, with a count. Freed blocks are overwritten with `0xA5`, so every test runs on poisoned memory. | The prototype's size classes never give memory from one class to another. |
| Reuse under a reader | A count of references per run. A pass retains its runs when it starts, a reader takes each together with its reference, and batches are copies. | Epochs: one paused scan would hold all freed memory. Validating after a copy: a scan that has returned rows cannot start over. |
| Readers against the writer | The floor and the oldest version rise before a row is dropped. A pass checks both after it has retained its runs, and otherwise reads the files. | A lock on the table, which a scan without a key holds for milliseconds. |
| Across the floor | A union of two scans, with the floor fixed in both filters. Only for lookups. | |
| Schema changes, restores, a delete on a column that is not resident, a decimal above 64 bits | A new load. Files answer meanwhile. | Changing runs in place. |
| Which tables | Those whose last 8 scans saw 3 content versions. Files serve an unchanged table as well, and have better bounds. | |
| Which times | The scans' lower limits. The present is the median of the latest rows, since one wrong clock ruins a maximum, and with it every estimate from bounds. | The wall clock, which backfills do not follow. |

A statement applies missing commits itself, up to 256, unless their bounds exclude its filter. Reading the files instead would be cold: a replica declines the outputs of compaction while no scan of the files touches new ones.
A load has no pin. If its version expires, it fails and is repeated after a doubling delay.

**Row policies.** Within a partition, merges keep the order of arrival, so hidden rows do not affect it. A restricted scan never chooses between files and resident rows by bounds.
Whether a time is resident still depends on other tenants' scans and volume, as response times do.

### Views

In `telemetry`, only a third of the scans reached the resident rows at first. The others went through a view, and spent 100 of their 155 ms/s in testing the tenant of every row of the uncompacted commits.
A split by time cannot avoid those files, because each has rows that are days late.

So a table with a view keeps the *whole* of each commit for 90 s: exact versions, and the rows below the floor in one shared partition. A view's lookup reads those rows instead of each commit whose files are all still in its snapshot.
Giving late rows their tenants' partitions would have doubled the runs that a commit writes.

## Measurements

All ran on a shared VM with a load average of 60 to 110 on 32 cores, where a cache miss took about 130 ns and independent misses did not overlap. They are single runs; trust only large ratios.

`ResidentBenchmark`, in thread CPU time:

| Change | Before | After |
|---|--:|--:|
| Decoding straight into the row buffer, and copying only the footer: heap bytes per appended row; per upsert | 36; 126 | 18; 56 |
| The same: ns per appended row | 127 | 128 to 150, no gain |
| Unpacking through arrays: ns per scanned row of a large tenant | 10 | 6.3 |
| Late rows in partitions of their own: the same | 6.3 | 2.4 |

An append costs about 130 ns per row in commits of 64 rows per tenant, a quarter of it in Parquet. An upsert costs 1,200 to 1,500 ns at 6 rows per tenant, and an overwrite of 32 rows 40 µs.
The aim was tens of nanoseconds. What stands in the way is cache misses: per tenant, the partition, its directory and `malloc`'s bins; per upsert, the slot, the old run, its key and its end versions.

On a cluster, with one query node on one core and a heap of 1 GiB, G1, the `s3` profile, and no warm-up. Ingest, the store and the generator shared three more cores. Every answer was checked.
Pairs are p50 / p99 in ms. The generator's own delay had a p99 of 3 to 10 ms, and the compiler took 0.07 to 0.26 cores.

| Load | Variant | Node cores | Queries |
|---|---|--:|--:|
| `fleet`, 8 commits/s of 30,000 rows in one dataset, 70 queries/s | `disable=resident_tables` | 0.43 | 6.7 / 79 |
| | Resident | 0.31 | 4.4 / 46 |
| `telemetry --scale 0.05`, panels | Resident, with ZGC, in an earlier build | 0.99 | 62 / 11,500 |
| | Resident | 0.47 | 11.5 / 185 |
| | Also whole commits for views, and both changes of the scan above | 0.39 | 5.8 / 92 |
| `fleet`, 100 commits/s of 1,000 rows in one dataset | Resident, first version | 0.20 at 22 queries/s | 2.0 / 34 at 300/s; 3,490/s at most |

- At 30,000 rows per commit, the resident node fetched nothing and wrote 0.07 MB/s, against 1.1 and 1.2 MB/s.
- Whole commits cut the statements' CPU time from 155 to 81 ms/s, and the filter on files from 61 to 2.
- Following small commits is far from the aim of 0.04 cores. Of 0.21, applying took 0.073, sweeps 0.014, and the feed's threads and event loops about 0.06. Each commit still arrives in three messages, with the files and metadata of all tables.
- **The collector is not decided.** From a cold start at the real rate, ZGC logged 144 allocation stalls and needed 80 s to recover, and G1 10 to 20 s. But the builds and the machine's load differed,
  and [separate machines](one-core-machines.md#third-run-the-collector) gave ZGC the better steady p99. The launcher is unchanged.

## What failed

- **Prefetching.** Passes of independent loads over 512 upserts moved the misses without overlapping them: 1,360 ns before, and 1,420 after. It was removed, and may be worth another try on bare metal.
- **Huge pages for `malloc`,** by `glibc.malloc.hugetlb`: 1,200 ns with and without. **A critical downcall** gained nothing either.
- **The first version was slower than the files for large tenants:** a median of 10.1 ms against 8.0 for `recent` at 30,000 rows per commit. The guess that a constant `MemorySegment` makes each access a plain load was wrong in loops,
  and 2% of late rows made every run of a window take the filter's slow path.
- **Overwritten runs were merged** while old versions still needed them, and each delete tested them again. They now have a tier of their own, and are freed whole. Its gain was not measured apart.
- **A commit's file above 512 KiB was not pushed,** so at the real rate each query after it waited for the store. The limit is now 3 MiB, also for files outside the pack.
- **The first budget, a third of what the heap leaves,** did not fit in 4 GiB beside DuckDB's limit. Such a machine now has 512 MiB.
- **A resident scan first reported no files at all.** The API promises the files that remain after pruning, so it counts them again. What that costs was not measured.

## Tests

`RandomResidentTest` compares resident rows with the files under every kind of change, with capacities down to 100 KB, old versions, gaps and paused scans. `RandomScanTest` adds every type, and `ExecutorDifferentialTest` whole statements.
Each asserts how many scans were resident, as the cluster's differential test does.

`RandomResidentTest` caught each of six planted bugs:

| Bug | Failed cases of 11 |
|---|--:|
| Both parts of a union include the floor | 2 |
| A tie under `LATEST BY` goes to the earlier write | 2 |
| A merge drops rows that an old version still has | 8 |
| A scan passes a missing upsert by the bounds of a column outside the key | 2 |
| A commit stands for its files although compaction has replaced one | 2 |
| A pass does not retain its runs | The JVM crashed |
