# Sealing large commits in one step

## Problem

One table took 11 MB/s and fell behind at 23, with six of eight cores idle. A dataset had one minor round at a time, and a round merged at most 16 MiB of a table.
Its steps were serial: fetch, sort, encode, upload, commit. A major step then rewrote the same rows again, on a pool of one thread for eight cores.
So each byte was written three times.

## Options

| Option | Verdict |
|---|---|
| Several minor rounds of a dataset at once | Uses the cores, but still writes each row three times |
| Larger minor rounds | Seals in one step, but all other tables of the dataset wait for that merge |
| A queue of tasks in the catalog | Divides any work among nodes, at the price of durable state outside `Head`, and of leases |
| Each node seals the files whose id hashes to it | No coordination, but with N nodes every file covers N times the time, and N times as many files wait |
| Boundaries chosen by each file's hash | Stable under removals, but the sizes of outputs are geometric |
| **Runs, filled from the oldest file, and assigned by the hash of their first entry** | Built |

Only the last was built. The unmerged files of an unkeyed table are cut into runs of 32 MiB. Removing a whole run moves no other boundary, so nodes with different versions agree on the runs.
A disagreement, such as after a minor merge of an aged run, costs a refused commit and nothing else. The table's compactor takes over another node's run after 10 s, but only when none of its own is waiting, so an overload creates no work.

An incomplete run is left alone by other plans if its files average 256 KiB, which bounds it at 128 files: the count at which a minor round was already urgent.
That ends when the table has paused for 10 s, when its first file reaches the maximum age of a pack, or at 256 pending deletes.

Seal steps and major steps each have a pool of half of the cores, or all on a node without another duty. A step that waits for the store frees its core.

Two more causes of waste were removed:

- A planner could hold a version from just before another step's commit, and rewrite its inputs again. Replaced inputs now stay claimed for 10 s.
- Unsealed inputs with their own objects were read through the disk cache. They are now fetched at once, into memory, as packed ones were.

Keyed tables are unchanged: concurrent merges into one level would overlap.

## Measured

Arrow commits of 35,000 rows to one table of events, with a small rollup beside it, on 32 cores with two nodes, near `ae03ae39`. One run each, and every answer was right.

```sh
bench --mix append --datasets 1 --tables 20 --min-tables-per-commit 2 --max-tables-per-commit 2 --query-rate 10 --commit-format arrow \
  --rows-per-commit 35000 --history-rows 1000 --preload-window 0s --long-query 0s --writers N
```

| Writers; measured | Rows/s; MB/s staged | Commit p50 / p99, ms | Backlog | Write amplification | Cores: nodes; seal steps |
|---|--:|--:|---|--:|--:|
| 200; 90 s | 3.5 million; 91 | 153 / 265 | Level, at 150 to 250 | 2.3 | 5.1; 1.2 |
| 300; 50 s | 5.5 million; 170 | 2,484 / 7,934 | **Rising**, to 4,091 | | 15.3; 3.1 |

The second run began with a backlog on untouched memory, and had 4.5 idle cores. What limited its seal steps was not isolated; the eighth of the heap that merges share is a candidate.
A Python client with 290 threads reached only 78 MB/s, at a write amplification of 2.0, while the node used 3.9 cores.

The division of one table among nodes is tested with two compactors in one process. It has not run on a cluster: with 32 cores a node, it starts near 400 MB/s.

## On nodes with four cores

The first cluster of separate machines stalled its writers for 7 to 35 s, with its three maintenance nodes mostly idle. Their counters showed one seal every 2 to 4 s on each node.
By the reservation's formula, the eighth of the heap held one seal, and that included its upload. Tier merges waited in the same queue, and the node that took the table over sealed the same runs as its owner.

The first 48 MiB of a step's outputs are now uploaded after its reservation ends, and their partial aggregates are computed from the heap, without a request. Runs that would have to wait are [delegated](tiers.md#sharing-the-work) to idle nodes.
The changes were not measured apart.
