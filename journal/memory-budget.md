# One memory budget

## Problem

Request bodies, the Java executor, DuckDB's buffers and three caches each had a share of the heap, and the shares summed to 1.45 heaps.

## Design

[Limits](../docs/reference/limits.md#memory) has the shares. All requests lease from one `MemoryBudget`.

| Option | Verdict |
|---|---|
| Smaller fixed shares | A lone 64 MiB body needs 2/5 of a 1 GiB heap, which would leave the segment cache a tenth |
| Requests evict any cache | A flood would evict the metadata that commits need |
| **Fixed metadata shares; the segment cache shrinks for requests** | The shares sum to 19/24 of the heap |
| One limit for all leases | Large requests would cause the refusal of ordinary commits. Small and large leases have a quarter of the heap each. |

The alternatives were reasoned about, not built. The sum is no hard bound: the segment cache keeps a quarter of its size, the only large request may exceed its quarter,
and staging, compaction and plan caches have bounds of their own. DuckDB's processes keep their separate limit, outside the heap.

## Floods

Three nodes with 1 GiB heaps, one slot each and C1 shared four cores with the store and `bench --scale 0.05`. Each flood lasted 20 s, and its clients retried after 1 s.
Each cell is the benchmark's worst 10 s query p99 in one run; without a flood it was 11 to 55 ms.

| Flood | One budget (`bcd7bbe2`) | Also `ab29b212` |
|---|--:|--:|
| 24 `IN` lists of 100,000 elements | 356 | 442 |
| 60 scans of 128 MB of strings | 10,871 | 724 |
| 60 clients with both, groupings of a million keys, 38 MB results and commits of 600,000 rows | 4,661 | 1,934 |

No node exited, the sequencer stayed, and no dashboard query or commit failed. In the mixed flood the commit p99 was 2.0 and 3.0 s.

A statement that was refused memory had used little time, so its shape looked cheap, and the flood filled the queue of ordinary statements. Such a shape now counts as long.
A statement that reaches no checkpoint for 10 ms now continues on a spare carrier thread. The two changes were not measured separately.

In both runs the scan flood ended DuckDB's shared process, which broke the long reader's stream. Admission to DuckDB counts statements, not their memory.
