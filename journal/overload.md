# Overload on one-core nodes

## Problem

300 one-core query nodes did not hold the reference load, although it needs about ten warm cores. The failure also
appears with 40 such nodes, two 8-core ingest nodes, a 4-core sequencer and three 4-core store members: every query node
stays at 100% CPU, and about half of all queries fail, for as long as the load lasts. Repeating the run on the same, now
compiled, JVMs collapsed again, so a cold JIT is not the cause.

Each row below is one run on separate machines, from empty caches, and includes the rows above it. The last two drive a
half or a quarter of the datasets, the hottest included, which loads its owners as in a larger cluster.

| Change | Load | Result |
|---|---|---|
| None (`d8cf62a`) | All | 2,500 to 5,600 failed queries per 10 s throughout. 1,422 statements started per second for 414 answers. |
| Pages in flight are bounded | All | Failures fell to 4 per 10 s by 170 s. Then the store stalled, and commit p50 rose to 10 s. |
| The store keeps objects above 16 KiB in files; nodes warm up | All | Commits stayed under 1 s. Query p99 was still 23 s after two minutes. |
| G1 on one core; more owners per dataset; a longer wait for the sequencer's ranges | A quarter | 44 / 330 to 650 ms from 50 s on |
| The store's readers share one repair; cheaper prefetch; compaction waits 500 ms for owners | Half | 42 to 50 / 270 to 550 ms from 60 s on, with one interval at 2,900. No failure. |

## Causes

**Nothing bounded the work before DuckDB.** A node accepted 4,096 requests, planned and fetched for all of them, and
refused them only after 5 s in DuckDB's queue. The sender then tried a second owner and finally ran the page itself, with
cold caches. `PageQueue` now admits four pages per core before any work, and a page waits in one owner's queue only.
A page gives up its slot after 2 s, since long scans would otherwise block panels.

**The JVM picks the serial collector on one core.** It paused for about 450 ms every 10 s, and for over 1 s in full
collections. Peers suspect a node after 300 ms of silence, so they dropped its pushes and sent its queries to cold nodes.

**Reads in the bundled store livelocked.** This, not saturation, explains the 300-node failure's "no majority" errors
best; it was seen directly only on 40 nodes. When dozens of owners fetched a new compaction output, a lagging replica made
each read start a repair, and the repairs preempted each other. A thread dump showed 368 threads in repairs while the store
served 40 PUTs a second. See [store replication](store-replication.md).

**Compaction waited for the slowest owner** to preload its outputs, for up to 2 s a round, and the longer backlog slowed
every owner.

## What lost

Half or a quarter of the nodes in one run had each setting; the figure is the share of their queries above 250 ms.

| Setting | With | Without | Verdict |
|---|---|---|---|
| ZGC instead of G1 | 21.9% | 13.3% | Its threads compete for the only core |
| Four carrier threads on one core | 20.3% | 13.3% | Worse |
| `MaxTenuringThreshold=0` | 6.8% | 8.5% | Within the noise; not adopted |
| C1 only | Mean 60 ms | Mean 59 ms | No gain after two minutes |

The first two were measured while the store was livelocked, so they are weak evidence.

## The owner count at 300 nodes

With idle nodes to spare, a second loop appeared. A dataset's load was its queries' elapsed time in DuckDB, which grows on
a slow owner. More owners mean more pushes, which slow the sequencer and every owner. One run each; p50 / p99 are medians
of ten-second intervals.

| Policy | Reference load | After killing the sequencer and 30 nodes | Twice the load |
|---|---|---|---|
| Elapsed time; owners at 8% utilization | 47,000 files pushed a second; 130 to 200 / 650 to 2,100 ms, later 50 / 220 | Not run | Not run |
| Above 12 owners, 25% utilization | 30 / 243 ms | Pushes rose to 31,000 a second and p50 stayed at 80 ms. One commit took 171 s, and 59 batches were dropped. | 113 / 1,447 ms, for 20 s |
| **Also CPU time instead of elapsed time** | 40 / 215 ms | p50 stayed at 35 ms, p99 rose to 797. No failure. | 41 / 12,653 ms |

CPU time is stable, and is kept for that reason. It is not a clear win: it counts only DuckDB's part of the queries that
were served, so saturated owners do not get enough help. Counting the time that pages wait for a slot, up to a bound, is
the next thing to try. The cause of the 171 s commit was not found; the nodes logged nothing.

## What limits one-core nodes now

Following the hottest dataset costs an owner about 0.3 cores before any query: it decodes 15 commits a second and applies
them to in-memory tables. Young collections take 40 to 80 ms every 1.5 s, and the C2 compiler a quarter of the core for
minutes. A query waits behind all three. Splitting a hot dataset's tables among its owners would divide the first cost by
the owner count, but needs routing by table. Nodes with several cores do not have the problem.

## The collapse behind a load balancer

`a850cde` collapsed on 220 machines. `bin/measure-overload` reproduces a collapse with four query nodes on two cores, `dashboards` at `--scale 0.1`, and random entry nodes.
Each column is one run; rates are per second, from 40 s on.

| | `a850cde` | `bcd7bbe2` |
|---|--:|--:|
| Pages offered | 67 | 67 |
| Statements begun | 15 | 73 |
| Failed requests | 59 | 0 |
| Forwards that succeeded; that failed | 0; 275 | |
| Dropped pushes | 16 | |
| GETs | 66 | 0.6 |

A control run of `a850cde` at 4 pages a second held, with no failed forward, 25 GETs a second and 0.7 cores.

This confirms that routing breaks down: no forward succeeded, so every node ran its clients' pages itself, for all datasets, and pushes were dropped.
It does not confirm the store's part. GETs per statement did not rise, and commit p50 stayed under 200 ms, so a collapse needs no saturated store. With six datasets on four nodes,
these caches are far warmer than those of 220 nodes. Nor does the run separate the loop from plain lack of capacity: `a850cde` might not hold this load on two cores even when warm.
