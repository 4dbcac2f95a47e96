# Tiers of history

## Problem

Compaction stopped at 32 to 64 MiB, in commit order, so every sealed file had every tenant. A small tenant's cold 30 days took 189 GETs and 10.7 MB in 40 files, [even with page indexes](page-indexes.md).
That count grows with the table: an average table of 2 TB has 2,000 files in 30 days.

The least work is one file for each tenant and period. Each rewrite of a row divides the count by its fan-in, and four rewrites are affordable.

## How a merge of terabytes is divided

| Option | Verdict |
|---|---|
| One commit for a whole partition | Loses hours to any restart, and to any delete, whose vector replaces an input's entry. |
| Tasks by key range, which remove their rows from all inputs with deletion vectors | Every task changes every input, so tasks conflict, and each patches all partial aggregates. |
| **Bounded merges of a few files with the same keys, each into about as many files with fewer keys** | Built. A partition of 130 GB is hundreds of independent commits, and no state lies outside the file index. |

The third needs the files of different partitions to have the same boundaries.

| Boundaries | Verdict |
|---|---|
| Quantiles of each merge | They never line up, so one group's overlaps reach all keys. |
| Inherited from the previous partition, or stored | Two concurrent first merges disagree, and bounds show only the keys that occur. |
| Keys whose hash has trailing zeros | A tenant without rows moves a boundary. |
| **Cells of a binary trie over all possible keys** | Built. Any two cells are nested or disjoint, without coordination. Files have 24 to 48 MiB instead of one size. |

Only the chosen options were built. A large tenant first left a chain of ever smaller cells on each side, down to files of one row. Adjacent small cells are now joined.

**A task scans all inputs with the filter of its range, and sorts the result.** A merge of cursors would decode no boundary row group twice, but needs sorted inputs, and would be a second path for deletes and schema changes.
The inputs are downloaded once and mapped, so the passes cost no request and leave the disk cache alone. A slice that outgrows its estimate is sorted in parts, so the heap is bounded for any keys.

**Positions.** Outputs used to share their inputs' position, and were ordered by id, which each deletion vector changes. Each tier now owns five low bits of the position, so the file index stays ordered by partition and key.

## Policies

`telemetry` at 0.75x on 32 cores, with 200 million rows of history, disk caches of 512 MiB, and 50 s measured after 50. One run each, in this order on one new machine, at `b52e8219`. Every answer was right.

| Fan-ins | GETs/s | Store reads, MB/s | Tier cores; node cores | `query` p50 / p99, ms | A tenant's raw rows | Commit p99 |
|---|--:|--:|--:|--:|--:|--:|
| 4, 6, 10, 16 | 1,541 | 400 | 1.4; 21.7 | 31 / 540 | 204 / 905 | 928 |
| No tiers | 1,176 | 279 | 0; 16.1 | 4 / 210 | 104 / 372 | 549 |
| 8, 8, 8, 8 | 958 | 277 | 0.6; 16.4 | 4 / 291 | 93 / 510 | 885 |

**The guess that tiers would speed up this run was wrong.** Its busiest table has 25 files of history, so there is little to save, while a fan-in of 4 rewrote files that were seconds old, and in every cache.
The first run also had the machine's first-use costs, which were not separated. A slow table is the opposite case: its 30 days are 30 files, and it needs small fan-ins to gain anything.

So the fan-in follows the table's speed: a group is complete at 4, 6, 10 or 16 files if it covers 10 minutes, 2 hours or a day, and otherwise at 16. The busiest table needs that anyway, since it writes 27,000 files a day.
The fixed policy is `b52e8219`. **The final policy has no valid comparison on `telemetry`.** A pair of runs at 0.05x on four cores, with files of 4 MiB and caches of 64 and 128 MiB, was overloaded with and without tiers, at a query p99 near 50 s.
Its seals were behind, which is probably why only two tier merges ran.

The newest file is never merged, and a partition waits until it is older than an eighth of its time range. That costs a tenant about one file, and keeps a scan of all tenants' last minutes out of wide partitions.
Merging everything when a table is idle was rejected: a table that is loaded hourly would use up its four tiers on 16 files.

## Sharing the work

Hashing groups to nodes, as [seal steps](seal-steps.md) do, fails here. The compactor marks an input with a vector during another node's merge, and that commit is refused; a busy table has a delete every few seconds.
Other nodes would also have to poll 2,000 tables for work. Instead the compactor keeps the claim, and calls a node that has an idle thread. Tier merges pause while seals are behind.

With three nodes, files of 2 MiB, a delete each second and one helper killed, the helpers committed 88 of the first 200 seal steps, and one of them 32 tier merges beside the compactor's 48. The totals were right.
On separate machines, two helpers committed 77 delegated steps beside the compactor's 165 seals. Commits no longer stalled, but the backlog still peaked near 10,000 entries.
A helper then had one step at a time, and the compactor one for each thread. Each helper now gets as many as the compactor has threads. That was not measured on separate machines.

## Late rows and TTLs

- A sealed file of late rows spans days. Among the dense files it would widen one partition in twelve, and then all of the next tier. Each side's outliers therefore have their own series of levels.
- From the second tier on, a merge also takes the files of outliers that overlap its keys and times, and writes their other rows back. Cutting them into one small file for each partition would double a tenant's files until that merge.
- A TTL reaches all files of a partition at once. Marking them every 30 minutes would read about 30 times what an average table ingests (estimate), and rewriting at a third of dead rows would write each row twice more.
  A partition that expires within the erasure delay keeps its deletes pending instead. A view cannot use its partial aggregates meanwhile.

## Results

One run each on four cores of a very busy machine, with the `s3` profile, so counts are more reliable than times. Every answer was checked. "Before" is the same build with tier steps disabled, unless stated.

| A tenant's 30 days, with empty caches | Files | GETs | MB | ms | Through a view: GETs; MB |
|---|--:|--:|--:|--:|--:|
| 100 million rows, Zipf tenants, a small one, `b2c60c28` | 39 | 116 | 17.8 | 331 | 50; 2.8 |
| **The same at `b52e8219`** | 8 | **25** | **5.3** | 112 to 124 | 15 to 16; 2.0 |
| ClickHouse 26.7 on those rows, measured earlier | 8 parts | | 0.84 | | |
| 9 million rows of equal tenants, in files of 6 MiB | 7 | 31 | 1.6 | 129 | 9; 0.07 |
| Ten times that history | 7 | 31 | 1.6 | 135 | 8; 0.07 |
| The same table, 300 days: ten times the tenant's rows | 14 | 55 | 3.5 | 159 | 15; 0.13 |

The targets are 30 GETs and 0.5 MB, and 10 GETs through a view. **The bytes are missed threefold to tenfold.** The second row reads whole chunks, because its table fits the memory cache, and its view reads the rows of two partial days.
The counts depend on how many files wait in each tier: eight consecutive days of a table of 100 million rows had 9 to 13 files and 40 to 64 GETs, with loads that were not all sealed yet.

One process with an in-memory store and files of 8 KiB gives a table the files and tiers of a large one. It seals 68 files a day, as an average table does, and a tenant reads the last 30 days.
Each row covers the second half of its sealed files. The run was stopped for lack of cores before 50,000.

| Sealed files | A tenant's files: mean; maximum | Cold GETs of the file index | Written by compaction, per stored byte |
|--:|--:|--:|--:|
| 66 | 7.0; 10 | 5.5 | 2.6 |
| 660 | 12.3; 19 | 15 | 3.6 |
| 6,600 | 17.3; 25 | 23 | 4.5 |
| 26,400 | 17.9; 26 | 24 | 4.8 |

With the commit's own write, the amplification levels off at 5.8. At 4.4 GETs a file, 2 TB would take about 80 GETs, or about 105 with a cold file index, against 6,000 before and a target of 100. That is an estimate.

| Probe | Before | After |
|---|--:|--:|
| 64 clients on 30 of 40 files, small caches: answers/s | 21 | 51 |
| The same, each: GETs; MB; CPU ms | 36; 1.7; 76 | 13; 1.0; 30 |
| Last 5 minutes of all tenants, clean; with wrong clocks: GETs | 7; 7 | 6; 6 |
| A tenant's past day, clean; with late rows; with wrong clocks: GETs | 7; 21; 16 | 2; 16; 12 |
| Share of bytes left 40 s after a delete of the older half | 50% | 55% |
| A tenant's last hour with future timestamps, in 1 and 6 days: MB | 0.7; 0.7 | 0.7; 0.7 |

One thread converts about 20 MB of history a second through two tiers.

## Tests

`TierModelTest` compares every version of random histories with a list. They have late rows, wrong clocks, NULL keys, three key types, deletes, restores, added columns and new compactors, also during a merge. 24 seeds passed.
Three planted bugs each failed 3 of 3 histories: dropping NULL keys, giving the outputs the sequence of their commit, and copying a late row on a boundary to both sides. The first and last also needed the merge's own row count disabled.
`chaos --tiers` had no violation in 150 s of killed, paused and wiped nodes, with 15 tier merges, 158 outlier files and 201 page selections. It ran at a tenth of the default rates, because a first run at those overloaded its four cores and was stopped.
One history of the differential test, with files of 256 KiB, had 17 tier merges and 51 outlier files, and no difference. Such files are read whole, so it selected no pages.

## What stands in the way

- **Bytes.** Each file costs about 100 KB of footer, checksums and page index, and its dictionary chunks are read whole. Eight files cannot fit 0.5 MB that way, and reading less would take twice the requests. [A request costs as much as 200 KB.](page-indexes.md)
- A node whose seals stay behind starts no tier merge, so its tables' reads get no cheaper during an overload.
- Partial aggregates merge only with their files, so a view costs one request for each partition.
- A key that changes without `CLUSTER BY`, because queries do, leaves the last tier divided by the old one.
- Tables with a primary key, files of format version 1, converted imports and rows above 16 KiB have no tiers.
- No test reaches the fallback to DuckDB for a very long value, or a level of more than 2,048 files outside the run of 26,400.
