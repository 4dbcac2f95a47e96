# Thirty one-core machines

## Question

Pinned cores on one machine have no network delay, and other cores do their interrupt and loopback work. Earlier JVM defaults held there and failed on
separate machines. So before any larger run:

1. Do C2, the event loop and the warm-up carry the reference load from a cold start on one-core machines, without a failed request?
2. What does the version check beside the forward save when a round trip takes milliseconds?
3. What is the p99 with a tenth of the query nodes frozen or killed? Only mock replicas have shown that.
4. What is the capacity per node, and does the cluster refuse promptly beyond it? Earlier clusters timed out where pinned cores did not.

Thirty query nodes is about the smallest cluster that has three replicas per dataset and forwards most queries.

## First run

At `46219b9a`, with defaults. Beside the query nodes ran two ingest nodes with 4 cores, two sequencers with 2, three machines with a catalog and a store member
each, and two generators. Round trips took 2.5 / 11 ms (p50 / p99). Latencies are those of the first generator's 10 s intervals. All 925,000 answers were right.

```sh
bin/measure-cluster bench CONFIG run --shard I/2 --history-rows 2000000 --warm-up 60s --duration 340s --long-query 100s \
  --query-steps 170s=3,200s=6,230s=12,260s=24,300s=1
```

| Phase | Query p50 | Query p99 | |
|---|--:|--:|---|
| First 10 s; next 10 s | 42; 13 | 4,772; 149 | No failure |
| Steady | 7.0 to 10.6 | 37 to 52 | |
| Three nodes frozen; killed | 8.0; 6.7 | 71; 59 | The long reader's stream was on a killed node, and was not retried |
| 2,000 queries/s | 7.2 to 8.3 | 123 to 179 | |
| 8,000 queries/s | 14 to 33 | 158 to 333 | 1 to 7% refused |
| 16,000 queries/s | 63 to 98 | 384 to 695 | 7,300 to 8,200 answered, the rest refused with a p99 of 240 to 560; normal 10 s later |

- **Overload no longer collapses it**, and capacity rose from 112 to about 260 queries/s per node. At saturation the node gets 45% of its core: the network tunnel takes 33%, and the host withholds 21%.
- In the steady phase C2 had 32% of the nodes' CPU samples, and G1 paused for 19 ms on average. A query passes through two nodes, so either could set the p99.
- Commits took 100 to 290 ms at the median. The host withheld up to 2 of the ingest nodes' 4 cores, and 1 of the sequencer's 2.
- Four commits on one ingest node stalled for 7 s, and ended within 12 ms of each other. The cause is unknown.

## Second question

Which of the compiler and the collector sets the p99? The tunnel's wake-ups compete for the same core, which pinned cores do not reproduce.
Five variants run side by side, on six nodes each.

| Variant | Requests above 25 ms at the entry, median node | Statements/s per node at 8,000 queries/s | Warm-up, s |
|---|--:|--:|--:|
| G1 with 1 GiB | 1.8% | 205 | 40; 60 |
| The same, with slices of 100 ms for compilers and concurrent collection | 1.6% | 201 | 41; 41 |
| Those slices, and ZGC with 1.7 GiB | 1.4% | 277 | 38; 46 |
| The same, with C2 at `SCHED_IDLE` | 1.3% | 262 | 29; 30 |
| Those slices, and generational Shenandoah with 1.7 GiB | 2.0% | 237 | 74; 83, unfinished |

**Side by side was the wrong design for a tail.** Every entry node shares the slow replicas of all variants, and nodes of one variant differed by up to 3 points.
A heap of 1.7 GiB also does not fit beside DuckDB's limit in 4 GiB. So the third run gives all nodes one variant at a time, with the default heap: is ZGC better there,
and does a warm-up with cold reads and version checks shorten the first seconds?

## Third run: the collector

The same machines ran both variants, one after the other, once each. Round trips were not kept. Both had the new warm-up, and C2 at nice 10 with a slice of 100 ms after it.
Figures are the ranges of both generators' 10 s intervals.

| Collector, 1 GiB | Query p99 in the first 10 s; the next | Steady p50 | Steady p99; its median | Answered of 7,700/s, third interval |
|---|--:|--:|--:|--:|
| G1 | 1,735 to 3,166; 41 to 66 | 5.8 to 8.0 | 34 to 56; 41 | 7,298 |
| **ZGC** | 2,396 to 2,492; 47 to 49 | 5.8 to 9.9 | 22 to 42; 25 | 7,089 |

- **A node with only the query duty now gets ZGC on any number of cores.** The earlier verdict against it came from nodes that followed every table. The 30 nodes logged six allocation stalls,
  and at most 474 MiB after a major collection.
- **The guess that C2 set the steady p99 was wrong:** with G1 it is as in the first run. The lower priority stays for the start, where C2 had 70% of a pinned node's CPU samples.
  `SCHED_IDLE` was rejected, because a saturated node would never compile. The priority drops only after the warm-up, whose purpose is to compile.
- The warm-up now clears its caches in each round, has a witness, and sends seven times the queries, so one core takes 65 to 80 s instead of 40 to 60. Readiness does not wait for that.
  With the priority, it lowered the median of the first 10 s from 31 to 42 ms to 11 to 16, and the p99 of the next from 120 to 149 to 41 to 66. The two were not measured apart,
  and three runs on pinned cores of a busy machine showed no gain.
- The first seconds still have a p99 of 2 to 3 s, mostly for fetches: a cluster that has never been queried holds no file.

## Three hundred machines

Thirty held, and [a hundred held ten times the load](ten-times-rehearsal.md#with-a-few-large-query-nodes). With 300, an entry node sees two queries a second, so its code, links and latency history stay cold; fewer machines cannot show that.

1. Does `dashboards` start without a failure, now that overload adds no carrier threads?
2. What is the p99 of `fleet`, also with a tenth of the nodes frozen or killed?
3. With eight large nodes added, does ten times the load survive a kill of the sequencer and of the catalog's leader? A thousand machines are borrowed only if it does.

One run each at `c57525a3`, in this order on the same processes, with the other machines of [the run at ten times the load](ten-times-rehearsal.md#setup). Round trips took 2.1 to 4.8 / 38 ms while the nodes warmed up.
All 1.6 million answers and the three audits were right. Ranges cover the three generators.

| Load | Query, ms | Commit | Failed |
|---|--:|--:|--:|
| `dashboards`, the first 10 s | 150 to 3,400 / 5,700 to 31,000 | 150 / 320 | 0 |
| The measured 60 s, after 60 s | 10.5 to 11.4 / 46 to 55 | 128 / 325 | 0 |
| `fleet`, the median 10 s of 110 s | About 7.8 / 36 | 105 / 225 | 0 |
| Thirty nodes frozen: the first 10 s; the next | p99 19,000; 41 to 71 | | 0 |
| Thirty killed; started again | p99 55; 132 at worst | | 0 |
| 10x with eight large nodes: the first 10 s | 21 to 141 / 3,500 to timeout | 560 / 2,500 | 1,561 |
| The median 10 s without a fault | About 10 / 43 | 280 / 680 | 0 |
| The sequencer killed | p99 66 to 96 | Gap of 1.1 s | 0 |
| The catalog's leader killed | p99 148 to 158 | Gap of 3.5 s | 0 |

- The p99 with frozen nodes is probably that of requests which a frozen entry node already held, and which the generator retries after 20 s. Each of three generators finds each such node by itself, which makes over 1% of an interval.
- The catalog had a new leader after 1.8 s. The sequencer had ended its term on the unknown outcome, and began the next 1.5 s later. Queries were slower until the third witness was back.
