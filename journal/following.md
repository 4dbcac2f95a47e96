# The cost of following commits

## Problem

A replica decoded every pushed file of a queried table, and extended every deletion vector at every commit. On one-core
machines that was 35% of a replica's CPU time, and the collector took another 18%. On one large machine, ZGC took 23% of a node, mostly to mark
18 million live objects. Survivors, not garbage, set both costs. At ten times the reference load, one dataset has 100 commits a second,
and more replicas do not divide that work.

## Changes

One query-only node with C1, G1 and a 1.8 GB heap followed one dataset at 25 commits and 40 queries a second:

```sh
lockstep bench --url QUERY_NODE --commit-url OTHER_NODE --datasets 1 --tables 33 --writers 50 --query-rate 40 \
  --history-rows 200000 --preload-window 30s --long-query 0s --warm-up 40s --duration 40s
```

The first four builds ran at the same time, once, on a machine that was busy with other work. So their ratios mean something, and their
absolute CPU times do not. Each row includes those above it.

| Change | Live objects, millions | Relative CPU, without the collector | The collector's |
|---|--:|--:|--:|
| Before | 5.31 | 1 | 1 |
| A short value is one object, not three; bounds are decoded per column; a superseded node keeps only its bytes | 3.07 | 0.97 | 0.89 |
| Pushed files are cached by their object, at one heap object each instead of nine | 2.59 | 0.96 | 0.86 |
| Selective scans apply only the changes that concern them, and small commits are left to those scans | 2.19 | 0.75 | 0.79 |
| Superseded index nodes are evicted; cache slots are one object; footers share their columns | 0.91 | | |

The last row is a later run, which also has the ring of superseded nodes and rarer compaction rounds. Its parts were not measured apart.
The node's median query time was 3.1 to 3.4 ms in all of the first four, so the deferred work did not show there.

## Which work is deferred

A commit's file lists its few tenants in its bounds, so a scan of one tenant can skip most small files. It could not skip them while it needed a
complete deletion vector, which depends on all of them. Now it drops the changes that cannot affect a row of its filter, and tests
only its own rows against the rest. For an upsert, only the filter's conditions on the key count.

| Rule | Verdict |
|---|---|
| Defer if scans have an equality condition | Not built. `status = 'open'` matches every file, so each scan would decode the whole backlog. |
| Defer while the node is busy | Not built. Queries would get slower exactly under load. |
| **Defer while the sampled share of new files that scans match, times the deferred work, is under about 0.1 ms** | Chosen. A table that is scanned whole is followed as before. |

A rare scan of all tenants pays for the whole deferred backlog. The bound on that is two million values, or an estimated 40 ms.

## What went wrong

- The first bound was 100 entries, and the estimate moved by a quarter with each scan. A table with 200 writers exceeded both, and fell back to
  work that is quadratic in its backlog: 22% of the replica's CPU time.
- Index nodes were evicted only after a compaction, and the root never. Dead nodes therefore filled the segment cache.

## Not solved

A one-core replica cannot follow 100 commits a second: it receives 9 MB/s, and saturates. Routing by table within a dataset would divide that work, but the
busiest table would then need its own replica count in the cluster view. It was not built. Instead, the busiest datasets go to the largest nodes.
What remains of following is mostly the decoding of manifests and index nodes.

## Second round: survivors

A node with all duties but queries (G1, 3 GiB) and a one-core query node (C1, G1, 1.8 GB) ran one dataset at 50 commits and 50 queries a second for 100 s.
Each build ran once, on three busy cores. The first three changes were measured together; each row shows the part of the profile or histogram that it targets.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Compaction's scans evict what they decoded, unless the table is followed | The compactor's live objects; its pauses per commit | 10.6 million; 1.9 ms | 2.3 million; 1.0 ms |
| Each file entry is decoded once, not with each rewrite of its leaf | The follower's listing of new entries, per commit | 0.30 ms | 0.14 ms |
| Small files are in a ring buffer outside the heap | The follower's live heap; its pauses per commit | 326 MB; 0.61 ms | 159 MB; 0.58 ms |
| Decoding buffers are reused from 256 rows on | Their allocation per commit, two nodes at 1x | 319 KB | 127 and 138 KB |

Readers copy from the ring and then check that the record still exists, so no statement refers to memory that is overwritten.

*Wrong guess:* that pushed files set the follower's pauses. It used 0.38 cores before and after. Decoded outputs of compaction are probably most of what
still survives. Moving decoded columns off the heap, and pushing only watched tables, were not built.

### Built, but not adopted

One build combined the changes above with those below, and alternated three times with a build that had none of them, on 32 cores. The host starved
two runs of the old build and one of the new. In the others, unchanged code was 12 to 23% slower in the new build's runs. The one-core node had C1 and G1.

| Change | Measure | Old, one run | New, two runs |
|---|---|--:|--:|
| A follower pauses for 40 times a round's duration, at most 50 ms | Rounds per commit, one core at 100 commits/s, with entries decoded once | 2.5 ms | 1.5 and 1.6 ms |
| Pooled platform threads for store requests | The S3 client per commit, at 1x | 2.6 ms | 3.1 and 3.0 ms |
| Platform threads for followers and for bounded queues of pushes; large packed outputs are preloaded | Thread scheduling per commit, at 1x | 5.8 ms | 4.8 and 4.7 ms |
| All | Two nodes at 1x: cores; query p99 | 4.2; 5.2 ms | 4.8 and 4.7; 6.3 and 5.9 ms |
| All | One core at 100 commits and 100 queries a second: cores; query p99 | 0.80; 248 ms | 0.81 and 0.82; 4,518 and 648 ms |

The slower host may explain the worse latency, but a regression is not excluded, so these changes need separate measurements.

Commit requests on platform threads with a 20 ms time slice, switched every 10 s at 1x, gave no gain: the query p99 was 5.1 to 7.2 ms with them, and 5.1 to 6.7 ms without.

## Third round: pauses, bounded queues and declined tables

- A follower pauses for 30 times a round's duration, at most 250 ms. Rounds get longer on a busy node, which therefore follows less often.
- Pushes and preloads wait in a `PushQueue` for at most 2 s. Pushes share one virtual thread, instead of the platform threads above.
- A replica declines the files of a table that it neither queries nor compacts, and the sender omits them for 5 s. The check first happens after 5 minutes:
  at once, it would cost each table's first query a GET, which we estimate at several percent of a cold cluster's queries. Its gain was not measured, since no run was that long.

One core with G1 followed one dataset at 100 commits and 20 queries a second, with the command above, `--ramp --warm-up 60s --duration 30s`. One run per cell, on a busy machine.

| Measure | Before | After |
|---|--:|--:|
| These changes alone: cores of the follower's rounds; of the node | 0.058; 0.43 | 0.028; 0.37 |
| `781fbe73` against all changes of the time, side by side: node cores; query p99 | 0.42; 79 ms | 0.30; 47 ms |

**The target of 0.12 cores is missed.** Of the 0.37, the collector took 0.08, the compilers 0.05, queries 0.05, and decoding the outputs of compaction 0.04.
A third of the young generation survives each pause. Decoded columns outside the heap are the next step.

## A later profile

One core with G1 at 100 commits and 100 queries a second used 0.39 cores, or 0.43 under the profiler. Nothing was changed as a result, because no part is large.

| Part | Cores |
|---|--:|
| Queries, with the decoding that is deferred to them | 0.12 |
| The collector; pauses of 17 ms covered 5% of the time | 0.10 |
| The follower's rounds, and decoding the outputs of compaction | 0.07 |
| Receiving files and metadata | 0.04 |
| Waking carriers | 0.03 |
| The compilers | 0.02 |

The node allocates 1.3 MB per commit. With ZGC and 20 queries a second, it used 0.29 cores, and the query p99 was still 45 ms. So pauses are not its only cause.

## Fourth round: a starved core

One query node with ZGC and 1 GiB had 100 commits and 40 queries a second, beside a busy loop that left it a quarter of its core. It answered six queries in 100 s.
Without [the 64 added carriers](bugs/overload-adds-carriers.md), it still collapsed. A query that waits for a fetch holds no permit, so hundreds were in progress, and the heap was full.

| Change | Reason |
|---|---|
| `QueryQueue` starts no query while twice its permits are in progress and all carriers are busy | A fixed limit would let a frozen store block warm queries. |
| Decoded entries are in a direct-mapped cache, not a weak map | Only major collections of ZGC clear weak references. |
| A follower fetches at most two deferred files of a table per round | Each dropped push became a GET. |
| Above 16 new entries per scan, selective scans always defer small files; above 1,024, following ends | One scan had a hot table decoded for five minutes. |
| An unused table is declined after 1,024 files beside a used one | Fifteen of 33 tables had no dashboard. |
| Pushed files and nodes are copied once less | The copy of files was 9% of the allocation. |

Each build ran once on a whole core, under the profiler, on a busy machine. The second had 40 s more of warm-up, and the changes were not measured apart.

| Cores | `50c29588` | After |
|---|--:|--:|
| The node | 0.43 | 0.32 |
| Young collections | 0.039 | 0.021 |
| The compilers | 0.069 | 0.053 |

**The target of 0.12 cores is missed, and the starved case is not shown to hold.** Its one run after the changes, with 0.35 cores, was void because the ingest node was starved too.
The query node then ran 12 statements a second, refused the rest, and sent 5 GETs a second.

*Failed:* no eager decoding with rounds of up to 1 s collapsed as well. So did carriers at nice 8, in a run in which other work also starved the ingest node.
