# Why compaction's output grew in the soak

**Problem.** In the 110-minute soak at `1906e3a`, compaction wrote 5.4 MB/s in the first ten minutes and 10.8 MB/s in the last, under constant ingest.

**Method.** `SteadyIngestTest`, and variants of it, run the real planners and rewrites on one table for 1,200 rounds, with clocks that advance by 5 s in each.
That is 100 minutes in about 10 s. The figures are byte counts, and repeat exactly. The soak itself was not repeated.

## Causes

| Term | Growth | Stops growing |
|---|---|---|
| A deleted customer rewrites its tables' history | Linear | At `1906e3a`, never. Since `fabd70aa`, at 32 KiB/s per table, plus its files below 4 MiB every five minutes |
| Each doubling of the unsealed rows adds half a rewrite of each row | Logarithmic | When the first file is sealed, at 32 MiB: after 90 minutes at 300 rows/s |
| A file that outlives its pack is encoded again | Up to one rewrite for each doubling between five minutes of rows and 1 MiB | At 1 MiB |
| A rollup of up to 16 KiB is rewritten whole in each round | Linear: 2.2 to 14.7 KB per round | At 16 KiB, after 90 minutes for 40 customers, and then starts again |

The first term explains most of the soak by arithmetic: its main event tables gained about 1.3 GB, which is 4.4 MB/s if rewritten every five minutes.
That soak predates [the proportional delay](compaction-convergence.md#deletes). The other terms are bounded too, but all tables of a soak start empty together,
and reach those bounds only near its end.

## Options

KB written per round, as the mean of the run. A round appends 10 KB for 500 rows. "Recent" files overlap the last five minutes.

| Policy | 150 rows | 500 rows | With a delete every 1,000 s | 1,500 rows, a delete every 330 s | Files; recent ones, at 500 rows |
|---|--:|--:|--:|--:|--:|
| Before | 26.1 | 73.5 | 80.8 | 287 | 5.0; 3.83 |
| Purge each file by itself, and keep it if no row matches | | 73.5 | 86.9 | 295 | 5.0; 3.83 |
| An output that will outlive its pack gets its own object at once | 22.3 | 68.7 | 83.3 | 287 | 5.0; 3.83 |
| That, and files above 400 KB merge at a ratio of 3 | 20.9 | 61.1 | 62.9 | 237 | 5.8; 3.85 |
| The same with 7 | 19.4 | 52.3 | 64.2 | 255 | 6.8; 3.86 |
| **That, and a ratio of 3 above 256 KiB only without recent rows** | 19.4 | 61.1 | 62.9 | 265 | 5.8; 3.85 |

*Wrong guess:* that purges cost more because they merge clean old files with affected new ones. Those merges replace later ones, so keeping the files apart lost.

A ratio by size alone raised the recent files of the fastest table from 3.8 to 4.4. By age they stay at 3.8, and only a query of the whole history reads
0.8 to 1.3 more files. At 500 rows, the median ten minutes went from 62 to 45 KB per round, against 38 in the first ten.

## What remains

Output is bounded, but not flat from the first minute. A policy that stopped merging by age would be, but its file count would grow linearly instead.
The purges follow from the promised erasure delays. Splitting a rollup at the lower bound of its overwrites would save up to 13 KB per round, and add a file to
the most common query, so it was not built.
