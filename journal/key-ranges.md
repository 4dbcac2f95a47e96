# Key ranges, and scans beyond the cache

## Problem

A window, a join or an aggregation with many groups held the state of all rows, and nothing was released before the statement ended. Above 1/12 of the heap,
DuckDB repeated the work. Yet most such reports are partitioned by the column that the table is clustered by.

## Design

`KeyRangePlan` proves that a subtree's result is the union of its results for ranges of that column. Each range is a separate execution of the ordinary
operators, with its own memory scope. Bounds are quantiles of the row groups' bounds.

| Rows | Ranges | Why |
|---|---|---|
| In the memory cache | From 131,072 rows, one for each core | No merge, and the state fits in the CPU caches |
| Not decoded | As large as half of the memory limit, in turn, each with workers. The first assumes 256 bytes a row, and its measured peak sizes the next | A row group is decoded once for each range that it overlaps. Here one covers a seventeenth of the keys, so 200 ranges would decode everything about 13 times |
| Not sorted yet, few, or with few groups | None | Each range would test all rows. The scan's estimate for one sample range detects that |

**Wrong guess:** a range could start while slower workers finished the previous one. Both then held half of the limit, and `ParallelExecutionTest` failed in one of its first three runs.

Not built: ranges below a join with a small table that lacks the key, and splitting a range that proves too large, which still falls back to DuckDB.
A node that has not read the footers knows only the bounds of files, and may then choose no ranges. Outside a range, a join's table is kept until the statement ends.

## Decoding

A report over 254 million rows had these shares of the node's CPU time. The changes were not timed one by one.

| Part | Before | Change | After |
|---|--:|---|--:|
| Dictionary indexes and NULL levels | 31% | No buffer for each run, four values from one word, levels by the word, values moved by runs | About 12% |
| Sums and counts | 15% | A run of one group adds in a register; each row used to wait for the previous store | About 5% |
| NULL flags of a batch | 2% | Fill, then set the few NULLs | Below 2% |

What remains is spread widely. Doubles are decoded to eight bytes even if their page has a dictionary, and clearing and copying those arrays takes 19%.
Keeping their codes would also let more of them stay cached. With coordinates, zstd takes 36%.

## Gain

Eight cores of a shared machine at load averages of 6 to 125, so CPU time is the better figure. One run each. On 25 million cached rows, `a5422963` against
`68816e1d`, which has ranges and the changes above:

| Query | ms | CPU ms | Qualifies for ranges |
|---|--:|--:|---|
| Percentile for each truck | 205 → 81 | 1,606 → 470 | Yes |
| Daily driving duration | 188 → 121 | 1,013 → 753 | Yes |
| Readings joined to diagnostics | 376 → 217 | 1,503 → 1,170 | Yes |
| Last location by `arg_max` | 120 → 37 | 730 → 210 | No |
| Daily report by fleet | 69 → 57 | 496 → 286 | No |

`lag` over 237 million rows now stays in Java within 1.3 GiB, and took 7.5 and 8.9 s.

On 254 million rows, with a disk cache of 3 GiB, as ratios to plain DuckDB. `c4416c10` also reads only the first rows of each key, which decides its last two rows.

| Query | `46219b9a`, load average 37 | Before that pruning, at 125 | `c4416c10`, at 26 | CPU s, in the same order |
|---|--:|--:|--:|--:|
| Daily report by fleet | 1.31 | 0.82 | 0.72 | 11.4, 7.2, 6.9 |
| Daily driving duration | 1.21 | 0.76 | 0.67 | 8.9, 6.5, 6.6 |
| Fuel consumption | 0.83 | 0.72 | **1.03** | 5.8, 4.3, 5.3 |
| Last location by `arg_max` | 1.81 | 1.77 | 0.02 | 13.5, 11.2, 0.2 |
| Latest row per truck | 3.85 | 2.77 | 0.04 | 15.5, 16.7, 0.1 |

So a scan that has to decode all coordinates is probably still slower than DuckDB.
