# Wide, sparse tables

**Problem.** With 500 `DOUBLE` columns of which 2% are filled, 2.1 million rows became 120 files of 1.5 MB. A commit wrote 567 KB of metadata, and a cold query of three columns made 378 GETs.
A file's weight counted 8 bytes for a NULL, because a merge held that much, and every entry had bounds for all columns.

## Merges

| Option | Result |
|---|---|
| One scan for each column, in the order of a first pass | Least memory. But all passes must return the same rows in the same order, and a mistake would mix the columns of different rows silently. Not built. |
| **Hold only the values, and one bit for a NULL** | Chosen. A row of this table takes about 300 bytes instead of 4,000, with one scan. |

An entry records its file's NULL count, and a NULL weighs two bits. Row groups end at 64 MiB of slots, because a scan still gives each NULL one.

## Bounds

| Option | Result |
|---|---|
| The first 32 or 100 columns only | A tenant in a later column would prune no file. |
| The columns that queries filter | A file's bounds would depend on the node that wrote it, and on the time. |
| **Above 100 columns: the first 32, keys, times, and later ones that are neither floating-point nor hold a NULL** | Chosen. |

Missing bounds already meant that a client's statistics were not checked, which makes scans ignore them and an Iceberg export rewrite the file. The flag `omits_bounds` tells the two cases apart,
so the omitted columns still prune row groups.

## Result

60 Parquet commits of 35,000 rows, on one node with a heap of 6 GiB. One run each; the first is from an earlier day.

| Build | Files; MB each | Metadata per commit | Cold query of three columns |
|---|--:|--:|--:|
| `b2c60c28` | 120; 1.5 | 567 KB | 378 GETs, 17 MB |
| With both changes, and [seals in one step](seal-steps.md) | 5; 30.1 | 14 KB | 16 GETs, 4.4 MB |

The target of 32 MB is just missed: a run is sealed at 32 MiB of input, and its output is smaller. The changes were not measured apart.

## What remains

- Imports, large files that a client staged, and files of earlier releases have no NULL count, so their first rewrite makes small files.
- Scans and bulk loads still fill a slot for each NULL. The run took 30 µs of CPU time a row, with its JIT and on a busy machine.
- A merge that exceeds an eighth of the heap runs in DuckDB, which was not measured with this table.
