# The CPU time of a small commit

## Problem

A commit of `fleet` overwrites about 1,000 rows in 21 tables. The goal was 4.8 ms of CPU per commit in the ingest, sequencer and maintenance duties together, and ten times the reference load on 32 cores. **Neither is met.**

## Setup

One virtual machine of 32 cores runs the nodes, the store with the `s3` latency profile, and the generator, with `--history-rows 300000 --preload-window 20s`.
For the cost per duty, each duty is one process with a heap of 4 GiB, at 100 commits/s and 640 queries/s, measured for 75 s after 2 minutes. It includes the collector and the compiler.
Each figure is one run. Hosts differ by up to 40%, so only runs on one host compare.

## Where the time goes

Before, in ms per commit, on a host that withheld about 8 cores:

| Duty | Total | Parts |
|---|--:|---|
| Ingest | 5.3 | RPC, HTTP and wake-ups 1.8; JSON 0.8; encoding and key hashes 0.5; the request's fingerprint 0.5; the change set 0.4; conversion 0.3; predicates 0.3 |
| Sequencer | 8.6 | |
| Maintenance | 8.9 | See [tail-flush](tail-flush.md) |
| A replica, with its queries | 10.9 | |

## Steps

| Step | Gain per commit |
|---|---|
| [Column batches](column-batches.md) | 0.1 ms in ingest; 200 KB of allocation on a replica; 9 KB written |
| With them, [`TailScan` and `SmallTables`](tail-flush.md) | Maintenance 8.9 to 6.3 ms, and 3.0 to 2.2 MB |
| JSON: member names compared as words, eight digits at a time, fingerprints of integers without a copy | Parsing, fingerprint and conversion took 29% of the ingest duty before, and 30% after, on another host. **No gain is shown.** |
| The call to the sequencer needs no helper thread, and no ping before 150 ms | Not measured alone |
| The periodic check of the warehouse's id is a direct GET, not the SDK's | The SDK's GETs were 2.5 ms per commit at 25 commits/s. It is a fixed cost. |
| A replica applies small commits of a rarely scanned table at its next scan | The work was 1.0 of 25.5 ms in all nodes. Not measured alone. |
| `PredicateCodec` encodes and decodes a commit's shared predicate once | Not measured alone |

## Result

Both builds at the same time on one quiet host, for 50 s, in ms; KB allocated per commit. The later build also has the changes to the sequencer and all other work of that day.

| Duty | Before | After |
|---|--:|--:|
| Ingest | 3.70; 1,020 | 3.40; 1,531 |
| Sequencer | 6.55; 1,576 | 5.01; 970 |
| Maintenance | 5.98; 2,939 | 4.54; 1,809 |
| **These three** | **16.2** | **13.0** |
| A replica, with its queries | 8.08; 1,691 | 7.43; 1,571 |
| Commits, p50 / p99 ms | 62 / 116 | 54 / 104 |

**Two figures got worse, and the causes are unknown.** Ingest allocates 50% more. The generator's `write_amplification` rose from 5.2 to 7.6, although the bytes written per commit fell from 126 to 121 KB.

## Scale

From a cold start, with the default cluster:

| Load | Queries, p50 / p99 ms | Commits | Cores of the nodes |
|---|---|---|--:|
| The reference load, on 12 cores, after 110 s | 0.87 / 3.8 | 55 / 110 | 2.35 |
| 6 times | 0.93 / 8.2 | 64 / 161, and no failure. The p99 was 1 to 2 s in the first 15 s. | 14.4 |
| 8 times | Many fail | 740/s, with a median of 5 s | |

At 6 times, the generator took 4 cores, the catalog 2 and the store 1. Of the nodes' 25.5 ms per commit, queries took 4.0, the collector 3.5, the commit's request 3.3, compaction 3.2, and following commits 2.4.
At 8 times, the machine is full: the collector takes 4.9 cores, and the generator 7.6.

At 5 times, a burst of 1,400 offered commits/s for 20 s had 760 to 1,150 commits/s with medians of 0.6 to 1.3 s, and no failure. The p99 of queries rose to 1 s. Latencies were normal again within 10 s of its end.

## Designs that lost, or were not built

- **Longer tails**: see [tail-flush](tail-flush.md).
- **G1** collapsed at 7 times, on the busy host.
- **Parsing a commit on the thread that reads it.** Its 1.5 ms would delay the queries of the same event loop, whose median is half of that. Not measured.
- **Predicate templates** would save about 0.1 ms.
- **JSON straight into typed columns** would save at most the conversion's 0.2 ms.
