# Ten times the load on separate machines

**Problem.** No run had exceeded 300 nodes or the reference load. [Cluster benchmarks](cluster-runs.md#ten-times-the-load) has the
results. Each figure is from one run, and most runs changed several things, so no change's own gain is known.

## The sequencer

| Commit | Machines | Result | Evidence |
|---|--:|---|---|
| `e82f3671` | 51 | 970 commits/s after 40 s, p50 8 s | Acknowledgements came every 0.55 s. Pack size was the wrong guess: that was the interval of G1's pauses. |
| `6b834f8c` | 33 | 780/s | Larger store members did not help. G1 had 28% of the CPU time, and the hottest dataset starved first. |
| `b4856ded` | 44 | 1,000/s, but the backlog stayed | 350 threads waited for the catalog to write intents |
| `e2932a4e` | 46 | Held, at 258 / 690 ms | Intents share transactions; a 3 GB young generation; pauses fell from 12% to 5.5% |
| `97a7f7f5` | 903 | p50 2 s for 100 s, then no commit for 73 s | See below |

The fourth run had too little slack to predict the fifth. Its commit p50 rose from 210 to 405 ms in two minutes, and it had 14 query nodes and a short preload.

Shortly before the collapse, the sequencer used 5.6 of 8 cores. G1 had 27% of the samples, and `Table.listChangesSince` 20%. 4,218 threads were in `NodeCache.add`,
called by `restoreSuperseded`. The likely loop: a backlog makes bases old, old bases walk change chains, and those reads overwrite the ring of
superseded nodes. The standby took over, and the deposed sequencer still used five cores three minutes later.
`c716a4c3` stops the overwriting. It existed, but was not in that build, and has not run at this load. Seven times the load then held on the same processes.

Twelve of 915 machines were removed during the preload for broken network links. Others lost links during the runs.

## One core cannot follow the hottest dataset

Thirty one-core replicas of one dataset, at `da680e55` and 950 queries a second. At 15 commits a second they answered in 11 / 227 ms. At 100, each
received 9 MB/s, spent a quarter of its CPU time in the collector, and answered 6 queries a second.

| Option | Outcome |
|---|---|
| More replicas | Each repeats all commits |
| Push only the tables that are queried | Not built. It is the remaining way to serve this load on one-core nodes alone. |
| **Move the busiest datasets to larger nodes** | Chosen. They still start on small nodes, where the first 20 s failed 10,000 queries. |

## JVM options on one core

Side by side in that run at 15 commits a second, six nodes each. Ranges are over the nodes.

| Options | Cores | Time in pauses | Queries over 25 ms |
|---|--:|--:|--:|
| **G1, C1, 1 GB** | 0.25-0.33 | 1.3-2.3% | 8-19% |
| G1, C1, 2 GB | 0.24-0.43 | 1.1-2.2% | 11-40% |
| ZGC, C1, 2 GB | 0.29-0.38 | 0 | 14-29% |
| ZGC, compilers at low priority with C2 | 0.52-0.70 | 0 | 4-13% |
| G1, the same | 0.58-0.82 | 1.2-2.2% | 7-32% |

The default stayed. ZGC with C2 had the fewest slow queries but used twice the CPU time, and deserves a longer run. The serial collector, in an earlier run, paused for up to 1.3 s.

## The generator

- Its heap grew under ZGC, and it stalled for 2 to 7 s. With a fixed, resident heap that did not recur.
- One generator fell 50 s behind at 8,000 `dashboards` queries a second. That was first mistaken for a queue in the nodes.

## Remaining

- One-core clusters time out beyond their capacity, with the generator on schedule. Pinned cores on one machine did not show it. There is no profile.
- Thirty frozen nodes of 300 give a query p99 of 1.6 s.
- At seven times the load, the store served 1,400 GETs a second. The deposed sequencer is the suspect.
