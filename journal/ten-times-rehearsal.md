# Ten times the load, before a thousand machines

## Question

Thirty-two cores hold about five times the reference load, and generate about 1,500 small commits a second. The sequencer ended the last run on 903 machines, and
[one-core query nodes](one-core-machines.md) now hold the reference load. So:

1. Do the sequencer, ingest and compaction hold `fleet` at ten times the load from a cold start, with default settings?
2. Can one-core nodes follow its hottest dataset? Sixty are the fewest that should carry 6,670 queries/s below half of their measured capacity.
3. How many small commits a second does one root take when nothing shares its cores?

## Setup

One run each at `0813f9bc`, with default settings on 84 machines: 60 one-core query nodes, seven ingest and maintenance nodes and two sequencers with 8 cores, nine store members with 5,
three catalog members with 4, and three generators. Round trips took 2.0 to 3.2 ms at the median. The host withheld up to 2.6 cores of a store member. The ingest nodes' logs were not kept.

```sh
bin/measure-cluster bench CONFIG fleet --shard I/3 --scale 10 --history-rows 1000000 --preload-window 60s --warm-up 60s --duration 60s --long-query 0s
bin/measure-cluster commits CONFIG commits --shard I/3 --writers 4000 --commit-interval 4s --ramp --warm-up 40s --duration 90s --commit-steps 15s=2,40s=3,70s=1
```

## `fleet`: commits held, and queries did not

All 409,000 answers and the final audit were right.

- **Commits held from the first second,** at 1,000 a second and 240 / 600 ms, on 4.4 of the sequencer's cores. The latency did not rise, but the p99 is twice its target.
- **The query nodes were saturated throughout:** 234,000 requests failed in the warm-up, and 175,000 after it. Most belonged to the generator with the hottest dataset, whose limit of queries in flight was full.

**Sixty was a wrong estimate.** It divided the query rate by the capacity at the reference load, where a node follows 10 commits a second. Here each followed about 30 datasets, and received 1,900 files a second.

| Share of three saturated nodes' CPU samples | Percent |
|---|--:|
| ZGC | 22 |
| Following: preparing tables, and receiving metadata and files | 18 |
| Handling queries, of which statements are 7 | 16 |
| Event loops | 12 |
| Fetching files and writing them to disk | 6 |

The nodes received 114,000 files a second, which is about four replicas per commit, so runaway growth of the replicas was not the cause. More nodes divide the cold datasets, but each replica of the hottest
still follows 100 commits a second. `RoutePlanner` counts only the time of queries, so it also gives such a replica other datasets.

## Small commits

The run's time limit ended it before the final audit. Latencies are means of each second's percentiles.

| Offered per second | Completed | p50 / p99, ms |
|--:|--:|--:|
| 1,000 | 1,000 | 183 / 368 |
| 2,000 | 1,400 to 1,540 | Seconds |
| 3,000 | 1,550 to 1,650 | Seconds; the hottest dataset got no commit in several seconds |
| 1,000 again, after 16 s | 990 | 149 / 275 |

The guess that a sequencer with cores of its own would be much faster was wrong. It used 6.3 cores: 26% for G1, 23% for receiving and screening submissions, 13% for applying them, and 5% in the serial section.

## Next question

On 900 query nodes the hottest dataset gets 32 replicas that do little else. Can they serve its 950 queries a second while each follows its 100 commits? Thirty-two one-core machines
with that dataset alone answer this. The same machines then run `dashboards` at the reference load, which last had 604 failures from a cold start.

One run each at `a30c847d`, with round trips of 2.2 / 5.7 ms. Every answer and both audits were right.

| Load | Failed in the warm-up; after it | Query, ms | Commit |
|---|--:|--:|--:|
| `--datasets 1 --tables 33 --query-rate 950 --preload-window 60s`, 70 s | 40,695; 20,374 | 6,210 / timeout | 135 / 333 |
| `--workload dashboards`, 60 s | 1,157; 0 | 9.2 / 87 | 110 / 233 |

**They cannot, so a thousand one-core machines would fail too, and were not borrowed.** The dataset grew to 23 replicas within 40 s and stopped there, because their statements take little slot time.
Each was saturated at about 25 statements a second. One promoted 4 GB in the run, and ZGC had 32% of another's samples. C2 had 3% there: its lower priority may prolong the saturation, which was not tested.
The replicas fetched 40 MB/s, and half of the speculative executions were discarded, since the feed lagged.

`dashboards` needed 40 s to recover from its cold start.

## Options

| Option | Expected effect |
|---|---|
| A few larger query nodes, to which [hot datasets already move](ten-times-load.md#one-core-cannot-follow-the-hottest-dataset) | Sufficient on 903 machines, after failures in the first 20 s. Choosing them by the commit rate would start the dataset there. |
| Divide a hot dataset's tables among its replicas | Each would follow a fraction of the files. It needs loads by table, and a shorter `ACCEPTANCE_PERIOD`. |
| Decoded columns outside the heap | Removes most promotion, and so most of the collector's work |

## With a few large query nodes

The planner now [places datasets by their commits too](replicas.md#datasets-that-are-written-often). Ten times the load needs about 80 busy cores, so one machine cannot show the result. Does a cold start at that load hold without a failed request
when eight query nodes have 8 cores? A hundred one-core nodes beside them should each follow about 15 commits a second, as at the reference load, and are the fewest that can. The other machines are as above.
Only if this holds are 300 and 1,000 machines worth borrowing.

**It held,** in one run of 140 s at `e8361ff9` on 132 machines, with round trips of 2.8 / 9 ms. No request failed, and all 945,000 answers and the final audit were right.

| Scheduled in | Query, ms | Commit |
|---|--:|--:|
| The first 10 s | 230 to 770 / 7,400 to 9,200 | 1,100 / 4,200 |
| Seconds 10 to 40 | 11 to 17 / about 2,000 | 370 / 1,200 |
| The measured 80 s | 10 to 13 / 230 to 320 | 290 / 720 |

Ranges cover the three generators. The large nodes ran half of the statements on 1.3 cores each. The median one-core node used 26% of its core, and answered in 10 ms on average.
The number of nodes changed too, so the planner's own gain is not isolated.

- **A few one-core nodes made the whole p99.** One stayed saturated for the whole run, with 180 requests in flight. Its carrier threads had 41% of the core and its RPC event loop 2%, so every peer seemed silent,
  and 88% of its forwards failed. The same state was reproduced on a pinned core: `CarrierWatchdog` took a long run queue for a deadlock, and added 64 carriers.
  Measuring silence by the event loop's progress was considered, and not built, because it would only hide that.
- **The sequencer** allocated 1.5 MB per commit, and paused for about 100 ms every 1.1 s. The host withheld 17% of its cores.

## Nine hundred machines

[332 machines](one-core-machines.md#three-hundred-machines) held ten times the load through both failovers. The earlier 903 collapsed although 46 had held, and only that size has the feed's full fan-out and 800,000 links.
Does a cold start on 920 machines hold, also through both failovers, and does the earlier rebalance remove the failures of the first seconds? That is the smallest size of the target, with spares for broken machines.

**That run was not made:** at most 500 machines were available. Those would not answer the first question either, so it stays open.
The second needs only the 332 machines on which the failures occurred, this time with new processes.
That run was not made either, so the earlier rebalance has only a unit test.
