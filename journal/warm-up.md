# Warm-up after a start

## Problem

A starting node got its full share of queries at once, with a cold JVM and empty caches. On separate machines, that raised the cluster's p99 to 8-13 s for 20-30 s, more than any failure did. On one core the compilers compete with the queries, so a backlog builds up before the code is fast.

## Design

At first, readiness was not delayed. Both phases run in the background, for 30 s at most.

1. **Synthetic load.** A second node in the same JVM, on an in-memory catalog and store, takes commits and queries over loopback HTTP. The S3 client reads ranges from an endpoint in the process: against the real store, 1,000 starting nodes would send thousands of GETs a second. Real queries end this phase.
2. **Standby.** A node that joins a cluster with query load becomes an additional follower of the datasets that hashing assigns to it. The active owners send it a copy of each page that they finished within 250 ms, and it executes two per core at a time. That fills the metadata, template, file and column caches with exactly what it will need.

## Measurement

Four query nodes, each on one core with `-XX:MaxRAM=4g`, and one node for everything else. `lockstep bench --scale 0.1 --history-rows 1000000 --warm-up 0s`, at full rate from the first second. One query node is killed at 20 s and started again at 30 s. Each cell is the worst five-second query p99 in ms. These are single runs, on a machine with other work.

| Build | First 5 s | 5 to 20 s | After the restart | Otherwise |
|---|--:|--:|--:|--:|
| No warm-up | 4,641, with 3 of 67 queries/s answered | 18,121 | 6,234 | 164 to 529 |
| Both phases | 1,046 | 337 | 372 | 177 to 398 |
| Also `-XX:TieredStopAtLevel=1` | 363 | 335 | 406 | 207 to 358 |
| Both phases, G1, [the prefault](node-runtime.md) and [decoded row groups](decoded-row-groups.md) | 1,547 | 123 | 160 | 43 to 247 |

The start of the run shows the gain of the first phase alone. The restart mostly shows the second, since mirrored queries ended the first after 9 rounds. Only the second run lasted beyond the end of the standby, by 10 s.

In the last run, p99 stayed between 43 and 61 ms from 40 s on, and no process exceeded 1.4 GiB. Its synthetic phase shared the core with the prefault and completed only 27 rounds, and the load began 2 s before it ended.

## Not chosen

| Option | Why not |
|---|---|
| C1 only | It completes 135 rounds in 25 s instead of 75, and starts better. But its p50 stayed at 20 ms where the default reached 17, and it would slow down decoding for good. |
| Warming up before readiness | Tests, demos and failover would wait 25 s for each node. |
| Gradual routing weight | Not built. The first clients would still pay for every cold cache, only more slowly. |
| The JDK's AOT cache | [Measured later](#the-aot-cache). It needs a training run for each build and JDK, and fills no cache of data. |

[Large clusters](large-clusters.md) later changed three things: one core uses only C1, the synthetic load is forwarded between two nodes, and
it has no time limit while the cluster is idle.

## Returning nodes

On separate machines a returning node raised the query p99 to 481 to 1,114 ms, because it took requests while its synthetic load ran. A node on standby now fails `/ready`, and repeats its future
datasets' recent queries. Tests and failover do not wait, since only a minority of a cluster under load goes on standby. With [four pinned nodes](replicas.md#frozen-replicas), a return left the p99 unchanged.

## The AOT cache

The node's CPU time in ms for one grouping of 20,000 rows, with C1, on a busy machine. The first two rows are three alternating runs each, and the last is one.

| Preparation | Until ready or warm | First query | Each of the next 100 | Of the next 1,000 |
|---|--:|--:|--:|--:|
| None | 4,300 to 4,690 | 870 to 1,000 | 9.1 to 9.8 | 4.1 to 4.4 |
| An AOT cache of 87 MB, trained on the same query | 1,740 to 1,930 | 450 to 490 | 10.3 to 12.2 | 3.0 to 3.5 |
| **The synthetic load** | 12,080 | 310 | 6.1 | 3.0 |

The cache shortens the start, but holds no compiled code, so the first hundred queries gain nothing. It cannot replace the synthetic load, and was not adopted.

## Shapes of rarely queried datasets

A replica with three `dashboards` queries a second still planned one page in ten after two minutes, and most replicas of a large cluster get fewer.

| Option | Verdict |
|---|---|
| Pack cold datasets onto fewer nodes | Not built. It leaves most of the cluster's cache unused. |
| Share plans among nodes | Not built. It loads no column and compiles no operator. |
| **Fetch common shapes from a random replica, and run each once on local tables with the same columns** | Chosen |

With one node at 30 queries a second and another at 2, the second's p99 in its second minute fell from 100 to 34 ms (`bcd7bbe2`; one run each, of 122 queries).
A shape spreads only after it has run twice, and a node runs 512 before it slows to one per round, so ad hoc statements cannot occupy the cluster.

## Stored working sets

After a restart of all nodes, no replica had a working set to hand over, and `/ready` passed before anything was planned.

| Question | Rejected | Chosen |
|---|---|---|
| Who writes? | One node that gathers all sets: at 600 datasets it would move about 40 MB per round (estimated). One object per node: names change, so a starting node would read all of them. | Each node, one object per dataset, after 10 s and then at intervals that triple up to 5 minutes. It deletes its previous one. |
| Which object is read? | The newest, which may come from a substitute that answered one query | The largest that is intact |
| Erasure | Sampling replayed queries again, which passes a literal on for ever | A query keeps the time at which a client sent it. It leaves memory after half a retention period, and its object leaves the store after another half. |
| The common shapes of other datasets | Storing them too | A node with fewer than 128 queries of its own replays one more large set, chosen by its name |
| Standby | Keeping a refused request for it: once half of the nodes were ready, the others' datasets would move to nodes that never loaded them | The node withdraws the request |

One query node on one core with `-XX:MaxRAM=4g` and an empty disk, beside a node with the other duties. `dashboards` at 50 pages and 10 commits a second on six
datasets, with 540 to 600 stored queries. A proxy admitted the load when `/ready` passed, and timed it. One run per row, on a machine with other work.

| Start | Ready after, s | p99 of the next 10 s, ms | Of the 10 s after those |
|---|--:|--:|--:|
| Before; the machine was overloaded, and a quieter first start had 4,514 | 4.4 | 14,018 | 255 |
| Replay and synthetic load, C1 | 22.8 | 73 | 36 |
| The same with C2 | 28.4 | 33 | 29 |
| C2, only 10 synthetic rounds | 28.1 | 31 | 25 |
| C2, no synthetic load; two runs, the second with C2 at nice 10 | 29.7; 25.1 | 50; 45 | 26; 22 |
| Only 25 stored queries, left by an overloaded node: C1; C2 | 17.8; 20.5 | 282; 2,581 | 29; 47 |

Replaying only 64 queries per dataset did not shorten the start (29.7 s, p99 133), and 24 concurrent loads instead of 8 gave 26.7 s and 107 with raised
C2 thresholds. Both runs were noisy.

The synthetic load stays, because the replay passes through neither HTTP, forwarding nor commits, and a new cluster has nothing else. But it now runs
beside the replay and ends with it. A node on standby used to run it for 25 s first.

## Remaining

- A dataset that moves between two running nodes gets no standby.
- Loads are not stored, so after a restart of all nodes a hot dataset begins with the minimum of replicas.
- One core completes only 350 to 1,000 synthetic queries, too few for C2 to compile the request path.

## A cluster that is loaded first

The first real commits ended the synthetic load, after 3 to 6 rounds in a benchmark's preload. So the dashboards of a new cluster met interpreted code. With four or more
cores, its queries now continue beside real commits, from up to three clients, through both the local and the forwarded path. Readiness still does not wait for it.

Two nodes on 8 cores got 120 commits and 800 queries a second at once, 20 s after their start. One run each: without any warm-up, 5,334 requests failed in 20 s; with it, none.
