# Cold scans of a large table

## Problem

The first run of `bin/measure-volume` showed what the small tests had not. One tenant's week fetched 2.8 times the chunks that it
needed, and 4.4 times through a cast. One thread decoded all of its 43 row groups. A statement with one function that Java lacks did not prune through a join.

Unless stated, figures are from a shared 32-core machine with a load average of 100 to 230, with five queries each. Counts of bytes and
requests are reliable there, and times are not. [Volume runs](volume-runs.md) has the idle machine.

## Changes

| Change | Measure | Before | After |
|---|---|--:|--:|
| Checksum blocks of 4 KiB instead of 64 (`fe2c86a3`) | Ratio of bytes, `direct` | 2.62 | 1.34-1.37 |
| Exact filters for casts and `date_trunc` (`f2d56d72`) | The same for `cast`, with 64 KiB blocks | 4.36 | 2.80 |
| Decoding in the read-ahead, a full window at once, slices (`4f25e416`; not separated) | p50 of `subquery`; of `latest` | 368; 547 ms | 209; 194 ms |
| Filters from the bound plan for DuckDB (`e8a5cf0b`) | MB of `join/duckdb`; of `cast/duckdb`. The smaller blocks give about 6 MB of this. | 299; 427 | 23; 22 |
| One row group before any read-ahead, if all its rows match | GETs and MB of `LIMIT 10` | 29; 11.6 | 2; 1.0 |
| Reused decoding buffers (`363b8599`), no admission of oversized scans (`c3f452ff`), and other work on the executor; not separated | Million rows per CPU second | 10.3 | 16.5 |

The idle machine gave only 10 to 11 million rows per CPU second, on a second scan of a third of the rows. So the last gain is not established.
Slowing long scans beside dashboards (`262627ae`) and counting beside pending deletes (`d8a5070c`) were not measured by themselves.

On all 1,037 million rows, at a high priority on the shared machine, with 70 queries of each form:

| Measure | Result |
|---|---|
| Maximum of `direct`, `join`, `subquery`, `cast` | 223, 271, 266, 227 ms |
| Maximum of `limit`, `latest`, `count`, `max` | 166, 297, 6, 145 ms |
| One tenant over 1,728 files, 100 times | p50 74, p99 102 ms. The store counted 1.2 small GETs per query, probably maintenance of other datasets. Before those existed, runs of 10 and 30 queries had none. |
| Second scan | 221 million rows/s on 13 cores |

## Options

Only the chosen ones were built.

| Verifying a range | Verdict |
|---|---|
| A checksum per column chunk | No widening, but the tail would depend on a parsed footer |
| **Smaller blocks, whose size follows from their count** | No new field, and old files read unchanged. The tail grows by at most 16 KiB. |

| Repeating a query over every file | Verdict |
|---|---|
| Cache whole row groups | By computation, about 600 MB for one tenant's four columns |
| Decode from the disk cache each time | About 7,000 chunks a query |
| **Cache the rows from the first to the last match of the equality conditions** | A slice is an ordinary segment, so deletion vectors and other filters apply unchanged |

| Pruning for DuckDB | Verdict |
|---|---|
| More rules on the syntax tree | Resolving names in Java has given wrong answers before |
| **Run the supported, deterministic subtrees of the bound plan until their largest scan would start** | Reuses the executor's dynamic filters. Small join inputs are read twice. A sort with a limit runs on its key alone, and yields a threshold that keeps ties and NULLs. |

## What remains

- A scan uses about half of 32 cores. The store, the window of requests and the queue's lock are candidates; none was isolated.
  An early profile had 23% decoding, 18% the S3 client and 16% garbage collection.
- The repeated query tests the bounds of 17,280 row groups twice, serially: for its estimate, and in the scan.
- DuckDB receives a scan that exceeds the disk cache on one thread.
- Wrong guess: the load would take five minutes on an idle machine. It committed about a million rows a second there, so the full history did not fit the time for the run.
