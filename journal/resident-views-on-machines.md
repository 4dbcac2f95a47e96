# The busiest dataset on separate machines, again

## Questions

One-core machines [did not hold the busiest dataset](shards-on-machines.md): two thirds of their CPU time was outside statements, and fragments timed out. Since then the groups of views are resident, small writes are column batches, and following costs less.
A pinned process mispredicted such a machine by a factor of two, so only machines can answer:

1. How many one-core machines does the busiest dataset need now, and what is its p99 on them?
2. Where does their CPU time go?
3. Does that predict success for the whole workload on 300?

The busiest dataset is a sixth of the workload, so its share of 300 query nodes is 50. The run starts with 24, and the same 15 other machines as before.

## 24 query nodes

At `d39853802`, with the [same command](shards-on-machines.md#first-run-a-collapse), the ahead-of-time cache and the full load at once. One run of 150 s after 60 s of warm-up. A connection took 2.2 / 12.8 ms.
No request failed, in the warm-up either, and all 29,989 answers were right. Pairs are p50 / p99 in ms.

| | Before | Now | Target for 300 nodes |
|---|--:|--:|--:|
| Panels | | 14.6 / 136 | p99 100 |
| `query` | 48 to 119 / 2,400 to 8,600 | 15.2 / 341 | p99 300 |
| A tenant's raw rows; a vehicle's | | 210 / 777; 224 / 1,401 | |
| Whole dataset | Timeouts | 102 / 1,969 | p99 1,200 |
| Commits | 230 to 320 / 560 to 1,400 | 232 / 842 | p99 600 |
| `query` p99 of the first three 10 s | No answers | 6,877; 1,140; 396 | 300 |

| | Computing | Sending | Withheld | Idle | MB/s sent |
|---|--:|--:|--:|--:|--:|
| Query nodes | 19% | 11% | 3% | 67% | 2 |
| Ingest and maintenance | 18% | 12% | 3% | 67% | 155 |
| Sequencers | 7% | 9% | 5% | 79% | 21 |
| Store | 11% | 29% | 7% | 52% | 271 |

No machine was busy, so the rest is waiting. Raw rows of history are 5% of the queries and set the p99: they fetch 1.4 to 3 MB in about ten GETs, which takes 115 to 215 ms. A mean commit spends 65 ms on its upload and 94 on its publication.
The query nodes received 115 MB/s for 24.5 staged, of which 41 were fetched and 22 metadata, since each gets all of that. In two profiles, statements had 31 and 37% of the Java samples, applying commits 24 and 30%, and reading the thread's CPU clock 8 and 10%.

## Questions for 300

That predicts that the query nodes hold the whole workload. It says nothing about the shared parts:

1. Do one sequencer's feed, the catalog's witnesses and the planner of shards serve 300 nodes and 60 datasets at the real data rate, from a cold start?
2. Do the store and the maintenance nodes keep up with six times the writes?
3. What do a killed tenth of the query nodes, and a lost zone, cost?

The other roles grow about sixfold: 36 store members for the disk space, 16 ingest nodes and four generators. That is 361 machines.

## 300 query nodes

At `ff473502b`: all of `telemetry`, with 450 million rows of history (the default, not the 100 GB of the target), full windows, a retention period of 20 s and 2 GiB of disk cache. One run, with the full load at once.
Query nodes had one core, store members two, ingest nodes and catalog members four, and sequencers eight, in three zones. A connection took 2.0 / 28 ms. The 319,512 answers that were checked were right; one dataset's audit timed out.
Each figure is a range of the p99s of 10 s, in ms.

| Period | `query` | Commits | Failures | Target |
|---|--:|--:|--:|---|
| The first 10 s; the next 40 | 9,159; 549 to 2,191 | 764 to 1,375 | 1, and single retries after 20 s | 300, no failure: **missed** |
| **Steady, from 20 to 160 s** | **221 to 371,** median of the intervals 246 | **512 to 858,** median 629 | 0 | 300 and 600: met in 12 and 6 of 14 intervals |
| 30 query nodes delayed by 200 ms | 614 to 722 | 617 to 1,466 | 0 | 2x: **missed** |
| Those 30 killed | 1,233 to 16,957 | 538 to 1,243 | 1 | 2x, no failure: **missed** |
| Then a zone cut off for 60 s, with the sequencer | 2,107 to 31,064 | 28,525 to 34,243 | Hundreds | **Missed** |
| The 80 s after that | 20,611 to 48,202 | Normal after 50 s | 3,336 in the whole run | |

In the steady period the medians were 11 to 13 ms for queries and 256 to 351 for commits. The p99 of panels was 50 to 329 for each generator and interval, with a median of 97, and that of whole datasets had a median of 527.

| Steady period | Computing | Sending | Withheld | Idle | Busy: median; busiest | MB/s sent |
|---|--:|--:|--:|--:|--:|--:|
| Query nodes | 9% | 11% | 2% | 79% | 17%; 76% | 14 |
| Ingest and maintenance | 17% | 14% | 2% | 67% | 29%; 64% | 1,147 |
| Sequencers | 6% | 10% | 1% | 83% | 28% for the active one | 154 |
| Store | 11% | 27% | 6% | 55% | 37%; 55% | 1,041 |
| Catalog | 4% | 24% | 19% | 52% | 27%; 32% | 3 |

So the shared parts hold, and the tail is still GETs of raw history. A mean commit spent 160 ms on its publication and 73 on its upload; two PUTs in sequence take 60.
Only 185 nodes served a dataset, 18 datasets had shards, and nodes received 758 MB/s of pushed files.

**Faults are what stands in the way.**

- The sequencer was replaced in 2 s, and commits that reached a live node took 0.6 to 0.9 s on average. Their 5 to 14 s at the median are the generator's, which waited 20 s for each request to a lost node. It now leaves such a node as the shipped clients do.
- Two datasets did not recover, even 90 s after the load had ended. On one of their nodes, over 100 preloads of a shard were reading old metadata at once: one started every 2 s while the dataset had no successful query, and nothing bounded them.

*Wrong guess: that two owners in two zones make a loss cheap.* The survivor takes the whole load on one core while new owners load their rows, and its own overload then creates work.

## Faults again, on 28 query nodes

Preloads are now bounded, and [other causes](resident-views.md) of that overload are removed. Does the busiest dataset recover from the same kill and the same lost zone? It had 28 owners among the 300, so 28 query nodes and the 15 other machines of the first run suffice.

**It does not.** One run at `dbcdee18b`, with all 45,594 answers and the audit right:

| Period | `query`, p50 / p99 | Commit p99 | Failures |
|---|--:|--:|--:|
| The first 10 s; the next 10 | 82 / 3,529; 19 / 503 | 2,157; 1,440 | 0 |
| The next 80 s | 13 to 17 / 315 to 431 | 432 to 1,081 | 0 |
| Three nodes killed, for 60 s | 12 to 18 / 4,121 to 30,949 | 520 to 1,708 | About 40 |
| Also a zone cut off for 60 s, with the sequencer | 16 to 95 / 31,000 | 4,932, then 1,203 to 2,347 | About 270 |
| The 110 s after that | 26 to 107 / 31,000 to 37,000 | 409 to 2,931 | About 900 |

Commits survived the lost zone: none failed, and the slowest took 6.1 s, against a target of 5.

The queries' failures began on one node. Judging by the final placement and the counters, the kill took both owners of one shard, and the planner gave its keys to a node that already had one, since no node was spare. The two shards that kept one owner took twice their statements without trouble.
That node read files for three of four scans and queued its statements for seconds, so its load of the new rows took about 90 s and reached 842 MB. Afterwards 40% of its scans still missed the resident rows, and it stayed saturated until the load ended. Every aggregate of the whole dataset needs it, so those failed too.

Untried remedies, in the order of their expected gain:

1. Divide a shard without owners among many nodes, instead of giving it whole to one.
2. While a shard loads, let its statements wait or refuse them, so that none reads files on that core.
3. Keep a second owner for each shard after a loss, and a third where nodes are idle, as 115 of the 300 were.

The 300-node run also logged 43 disk cache files with a wrong checksum, in bursts on 13 nodes. They were fetched again. No code was found that changes cached bytes, and the machines' disks were not examined.
