# Cold reads of metadata packs

**Problem.** A node without caches reads each uncompacted entry, and each embedded file, with a GET of its own. One page over 40 tables sent 565 GETs for nodes and 509 for files, to only 26 packs.
All share the prefix `metadata/`, for which S3 allows about 5,500 GETs a second, so 300 cold nodes would take a minute.

The nodes that the page read lay in the first 120 KB of their packs, and its files within the first 930 KB.

| Option | Verdict |
|---|---|
| Read whole packs | Not built. At ten times the load a pack holds about 27 commits of other datasets. |
| Read a block only at the second miss in a pack | Not built. Transferring 128 KiB takes 1.6 ms, against 25 ms for the request. |
| **Aligned blocks of 128 KiB, shared by concurrent readers** | Chosen |
| Spread the keys over prefixes | Not built. Recovery lists packs in the order of their keys. |

One page for each of four datasets of `fleet`, after 55 s at `--scale 0.2` and a restart with an empty disk, without maintenance. Each statement reads all columns of one table.
The machine was busy, so compare the counts. Each cell has two runs; the first two rows alternated.

| | GETs, first dataset | The other three | MB, all four | Seconds, all four |
|---|--:|--:|--:|--:|
| Before | 1,125 to 1,134 | 1,585 to 1,599 | 14.8 to 16.8 | 28.1 to 29.4 |
| Blocks that expire 2 s after their read | 215 to 237 | 251 to 252 | 28.9 to 30.0 | 13.7 to 14.9 |
| **Blocks that expire 2 s after their last use** | 138 to 143 | 218 to 219 | 20.5 to 23.7 | 13.4 to 13.7 |

That is 7.6 times fewer requests for 1.4 times the bytes. I had expected a page to end within 2 s; a cold JVM needs six.

Only scans and the metadata cache read through the blocks. `verify` and backups must see the store itself. A block is not shared between a cache miss and a commit or compaction, which would inherit its lower priority.
