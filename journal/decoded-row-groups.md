# Decoded row groups, and the retail and heavy workloads

The heap scan was replaced in `58f073c`; see [one-scan.md](one-scan.md).

## Problem

`retail` and `--heavy` missed the p99 target by far. **Retail stops being an untuned workload with this entry.** Its figures at `d8cf62a`, before any change for it, are in the rows marked "before" below and in these runs:

| Setup | Query p50 / p99, ms |
|---|---|
| Four 8-core nodes, reference load, three runs at `68a674e` | 682 / 30,016, 84 / 341, 105 / 7,459 |
| Two nodes on 8 shared cores, `--scale 0.3`, full rate from a cold start | 23,626 / 41,910, with 2,634 failed requests |

Profiles and stage timings showed four causes. None depends on the schema.

| Cause | Evidence | Change |
|---|---|---|
| Page faults in collector pauses | All query classes had the same p99 of 300 to 440 ms in `execute` | [Prefault](node-runtime.md) |
| A cold start left a backlog that never drained | The same load held once it was reached gradually | [Warm-up](warm-up.md), and the last section |
| A lookup in more than 50,000 rows ran in DuckDB, on Parquet files or on a mostly unsorted table in memory | `execute` took 6.2 ms for a sum, against 3.2 ms on the heap | Decoded row groups |
| A text filter encoded and compared each row's value, and text reached DuckDB with one JNI call per value | 3.5% of the node's CPU time; 270 ns per value against 42 ns in a batch | Dictionaries, and columnar transfer |

## Design

- A decoded column holds offsets from its minimum, or dictionary indexes, in as few bytes as they need, with the bounds of every 256 rows. Compaction sorts by the lookup column, so a lookup skips nearly all blocks.
- A row group is decoded on its second use within 30 s, in the background and at a bounded rate, while DuckDB serves the scan. A historical scan that runs once therefore costs no more than before and evicts nothing.
- A scan that lacks at most two row groups and half of its rows decodes them itself. With a 12 MiB disk cache on the heavy workload, that changed the median ten-second p99 from 134 to 94 ms and GETs from 25 to 19 a second, in one run each.

## Gain

By stage, retail at `--scale 0.3 --load 0.6` with prefaulted heaps, one run each. Medians of `fetch` + `execute`, in ms:

| Statement | Before, in memory | Before, on files or the heap | After |
|---|---|---|---|
| Sum of recent events | 0.3 + 6.2 | 3.2 + 4.3 | 0.4 + 2.8 |
| Join of recent events | 0.4 + 9.9 | 3.1 + 7.6 | 0.4 + 6.4 |
| Historical range | 0.2 + 5.7 | 4.6 + 4.2 | 0.3 + 3.8 |
| Panel | | 0.5 + 4.2 | 0.4 + 4.0 |


The table below compares `d8cf62a` with all changes up to this entry, those to the commit path included. The builds alternate. One node, one catalog member, the `s3` store and the generator share 8 cores. The common options are `--history-rows 2000000 --warm-up 30s --duration 20s --request-timeout 10s --long-query 0s`, and the load rises during the first 15 s. Cells are query p50 / p99 in ms, and no answer was wrong.

| Workload | Build | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| `--workload retail --scale 0.3` | Before | 27 / 360 | 102 / 978 | 26 / 208 |
| | After | 13 / 54 | 26 / 177 | **120 / 944** |
| `--heavy --scale 0.2 --load 0.75` | Before | 44 / 471 | 5,124 / 20,120, 1 failed | 24,920 / 36,864, 457 failed |
| | After | 21 / 72 | 20 / 617 | 12,444 / 29,114, 2 failed |

The new build won five of six pairs, and **met the target of 100 ms only with seed 1**. Builds and tests of other work ran on the same cores, and the load average had reached 113 at the end. In the two collapsed heavy runs the node obtained only 3.1 and 3.4 cores. That is the likely cause of the worse runs, but they were not repeated on a quiet machine. On retail, node cores fell from 5.0-6.0 to 3.6-4.6.

These runs are too short to fill the ten-minute event windows, and the reference load was not run for this entry.

## Tried without adopting

Reusing a prepared statement, on 100 rows from the table function: 1.3 ms instead of 2.5 ms for a panel, and 2.8 instead of 5.8 ms for the join. DuckDB still binds on every execution, so the gain is the parser's time, and part of it is the missing `WHERE` clause. It needs a constant text, which means removing the conjuncts that the heap scan has applied exactly. That would also stop the transfer of columns that only the filter reads, at 20 to 60 ns per value, which is what limits a heavy tenant's join (10 ms). It is the next step.

## Overload

Two mechanisms made an overload last. Both were removed, but their gains were not measured, since the page queue had ended the collapse by then:

- Once waiting statements had pinned half of the disk cache, even small scans were streamed row by row through Java. Now a scan of up to an eighth of the cache is pinned, or refused with `OVERLOADED`.
- The SQL of compaction and conflict checks waited behind queries, and was shed with them. It now has its own threads.

Retail at 120 queries/s on one node, one run before and one after those changes:

| Disturbance for 15 s | Dashboard p99 in five-second windows, ms | Commit p99, ms | Afterwards |
|---|---|---|---|
| None | 20 to 113 | 117 to 200 | |
| 16 clients with scans of 10 s or more | 242 to 464 before; 107 to 157 after, but 1,200 in the first window | 228 to 1,061 | Normal once the scans end |
| 1,500 clients with wide aggregations | Up to 19,841, retries included | 197 to 490 | No failed request; normal within 5 s of the last answer |

**Two goals are only partly met.** A refusal takes the full 5 s of the queue's timeout; a shorter timeout while the queue has not been empty for some seconds would fix that. And heavy scans do not block panels, but they share the cores equally with them. A lower kernel priority for their threads would fix that. It was not built, because threads inherit it, and those threads can start the carriers of virtual threads.
