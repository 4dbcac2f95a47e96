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
