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
