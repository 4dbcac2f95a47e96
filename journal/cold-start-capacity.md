# Capacity from a cold start

## After the two collapses

One run each at `d56094d4`, on 32 AMD EPYC cores with default settings. No answer was wrong. Latencies are p50 / p99 in ms.

```sh
bin/lockstep cluster up --dir D --store-profile s3 --nodes NODES
bin/lockstep bench --dir D --scale SCALE --history-rows 300000 --preload-window 1m --warm-up 40s --duration 30s
```

| Scale; nodes | Query | Commit | Failed in the warm-up; after it | Node cores |
|---|--:|--:|--:|--:|
| 3; 2 | 1.7 / 5.9 | 68 / 152 | 8,586; 0 | 12.4 |
| 5; 2 | 5.3 / 238 | 9,904 / 30,228 | 33,129; 84 | 19.8 |
| 3; 6 | 6.0 / 58 | 8,077 / 28,099 | 162; 7 | 20.3 |

- [The loop in the version check](bugs/cold-start-backlog-sustains-itself.md) is gone: three times the load is normal after 30 s. Its first 20 s still
  exceed the generator's 4,000 queries in flight. A new cluster has no working set to replay.
- **The guess that the sequencer's overload explained the slow commits of six nodes was wrong.** They are as slow as before it was fixed.
- The slow query log consisted mostly of commits that name a `DELETE FROM`. That lead was wrong too: they were victims.

## Causes

1. [The serial section got an eighth of a core](bugs/serial-section-starves.md).
2. [Queries convoyed at a monitor](bugs/lock-convoys.md), and [their slots idled in the JVM's run queue](bugs/cold-cluster-starves-pages.md).
3. C2 took 7.7 cores of six new nodes, and [the warm-up had ended after a few rounds](warm-up.md#a-cluster-that-is-loaded-first).
4. [ZGC stalled allocations](node-runtime.md#zgcs-heap).
5. Each node of a local cluster had a carrier per core. Those of two nodes ran on 10 cores, while on average 36 more waited in the kernel's run queues.

## Compilation

Two nodes on 8 cores of a busy machine got `--scale 1.2 --datasets 20 --tables 667` at once. One run per row:

| Build | C2's CPU time in 40 s | Commit, seconds 20 to 40 | Query |
|---|--:|--:|--:|
| `781fbe73` | 66 s, unfinished | 3,109 / 17,203 | 30 / 1,385 |
| The same with G1 and compact headers | 66 s | 105 / 285 | 4.5 / 57 |
| **`InlineSmallCode=1000`, `MaxInlineLevel=7`, `FreqInlineSize=120`** | 32 s | 89 / 1,860 | 2.4 / 1,143 |
| That, with the priorities, the lock and the longer warm-up | 30 s | 71 / 185 | 1.7 / 28 |

Those limits make `ExecutorBenchmark` 3% slower in its geometric mean, and 13% at worst (best medians of three runs side by side). Limits of 500, 6 and 100
saved only another eighth of its compilation.

## On 32 cores

`--preload-window 20s --duration 20s`, with a warm-up of 30 s in the first three rows and 20 s in the others. One run per row. The host was shared, and its steal time differs so much
that **no two rows isolate one change**.

| Scale; nodes | Build | Query | Commit | Failed in the warm-up; after it | Node cores | Stolen cores |
|---|---|--:|--:|--:|--:|--:|
| 5; 2 | Causes 1 to 3 fixed | 2,470 / timeout | 14,934 / 28,295 | 86; 8,718 | 15 | 3 to 6 |
| 5; 2 | The same, 16 GiB and 16 processors each | 1,926 / timeout | 7,320 / 19,612 | 11,850; 15,240 | 17 | 1 to 4 |
| 3; 6 | The same, 8 processors each | 2.0 / 6.6 | 65 / 145 | 0; 0 | 12.3 | 0 |
| 5; 2 | Causes 1 to 4, and cheaper ingest, manifests and queries | 4.7 / 70 | 193 / 811 | 0; 0 | 18.1 | 1 |
| 5; 6 | The same | 13 / 361 | 9,200 / 24,478 | 32; 0 | 20.8 | 2 |
| 5; 6 | The same, 6 processors each | 9.2 / 1,151 | 4,710 / 17,547 | 1; 0 | 20.5 | 0 |
| 5; 2 | **The same, 12 slots and 14 carriers each, now the default** | 1.0 / 8.9 | 99 / 198 | 0; 0 | 15.1 | 0 |

**The last row is unconfirmed.** Its repetition at `40ae84a3` had no result within its limit of 125 s, and neither had four times the load on six nodes. The host
withheld 6 to 7 cores from both. The reference load then had queries at 1.2 / 4.9 and commits at 68 / 129, on 4.0 node cores.

**A second repetition collapsed.** At `d8626c42`, with 30 s of warm-up and 30 s measured, queries took 539 / timeout and commits 6,226 / 22,725. In the warm-up 32,327 requests failed, and 11,649 after it.
No answer was wrong. The processes used 26 cores, and the host withheld 1.7 on average, so the host alone does not explain it. [Heap growth](heap-growth.md) has the causes.

Dividing the cores has a price: one large statement on a local cluster of two nodes uses 12 of the 32.

## Remaining

- **Eight times the load is missed**, and was not run. At five times, the generator, the store and the catalog take another 7 cores, so it would need about 35.
- The first 20 s at five times still have a query p99 of about 1 s, which is the `Retry-After` of a refusal.
- ZGC takes a fifth of a node's CPU time, compaction 9%, idle carriers 8% and following 6%. The serial section needs 1 ms per commit, compaction included.
- Six nodes compile everything six times, and forward two thirds of the queries.
