# Warm-up after a start

## Problem

A starting node got its full share of queries at once, with a cold JVM and empty caches. On separate machines, that raised the cluster's p99 to 8-13 s for 20-30 s, more than any failure did. On one core the compilers compete with the queries, so a backlog builds up before the code is fast.

## Design

Readiness is not delayed. Both phases run in the background, for 30 s at most.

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
| The JDK's AOT cache | Not tried. It needs a training run for each build and JDK, and fills no cache of data. |

[Large clusters](large-clusters.md) later changed three things: one core uses only C1, the synthetic load is forwarded between two nodes, and
it has no time limit while the cluster is idle.

## Remaining

- A dataset that moves between two running nodes gets no standby, and neither does a node that starts with most of the cluster.
- One core completes only 350 to 1,000 synthetic queries, too few for C2 to compile the request path.
- A statement's first execution costs 6 to 11 ms more for each table that it names, because templates are keyed by table name. Slots for names, like those for literals, would share one template among all datasets. That was not built.
