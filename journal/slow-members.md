# Slow nodes and catalog members

## Problem

The detectors saw only silence. A sequencer behind 80 ms of delay gave commits a p50 of 700 ms for good, a catalog leader behind 200 ms one of 1.4 s, and one slow query node of six gave dashboards a p90 of 410 ms.

## Which signal

| Option | Decision |
|---|---|
| The latency of a role's requests | No: only one process has the role, so there is nothing to compare. An overloaded holder would hand its load to the next, and so on |
| Query latency per node, judged by the coordinator | No: nodes have different datasets, and a slow coordinator sees all others as slow |
| **Probes that bypass every queue, judged by each process for itself** | Chosen. Five probes a second per node at any cluster size, and each answer carries the peer's own delay |

A process that is stopped most of the time sends its probes while it runs, and finds them fast. So the lateness of its timer is added, at random intervals that no quota's period can match.
If the process uses a whole core, that lateness is subtracted instead: its own load, as in a long collection, would follow its work to the next node. A delay of its network still counts.

The round trip is the lower quartile of 15 samples. With the median, a slow third of the peers would make a healthy node's window look slow 9% of the time.
The peers' delay comes from only the last 7. With all 15, a simulated cluster of 100 that slowed down at once marked nodes, because each saw its own delay before the others' reports.

## No chain of handovers

- At most a minority exceeds four times the median.
- A holder resigns only to peers that report that they are not slow.
- One that became slow within 10 s of taking its role keeps it for 2 minutes, because the role may be the cause.

ZooKeeper elects the member with the latest transaction, which is the old leader. So a leader that has resigned stays out of the election for 3 s. It then disconnects its clients, or a third of the sequencers would still write through it.

## Measurements

Fifteen processes on three shared cores, with 23 queries and 8 commits a second, which is far below the reference load. Each row is one run. Without a fault, the p99 was 22 to 38 ms for queries and 105 to 163 for commits.

| Fault | Detected after | p99 in ms, 10 to 20 s after its start for queries, 15 to 25 s for commits |
|---|--:|--:|
| A query node behind 200 ms | 5 s | Queries: 47 |
| A query node that runs a tenth of the time | | Queries: 21 |
| The sequencer behind 80 ms | 6 s | Commits: 143 |
| The sequencer runs a tenth of the time, two runs | 6 s | Commits: 158 and 262 |
| The catalog leader behind 200 ms | 5 s | Commits: 222 |
| The catalog leader runs a tenth of the time | 6 s | Commits: 176 |
| 60 busy loops on the same cores for 45 s | Nothing was marked or handed over | Queries: 325; commits: 297 |

Saturated nodes still hand over the sequencer's role. In three chaos runs on three cores, whose commits took 5 to 50 s, the epoch changed about every 20 s, also between faults. No process was marked as slow between faults.
Standbys found the sequencer silent, or its catalog transactions timed out. Those timeouts do not grow under overload; a backoff after repeated takeovers has not been tried.

## Not detected

A slow disk, and a neighbor that takes CPU time without delaying wake-ups. The router's counts of requests in flight and its hedges remain for those.
