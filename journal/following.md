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
