# Capacity from a cold start, after the two collapses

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
- The lead: the slow query log of both slow runs consists mostly of commits that name a `DELETE FROM`, 1,622 and 4,726 of them. They may only be
  victims. The time of a commit by stage, including exact conflict checks and waits for reservations, has not been measured in that state.
- Each multiple of the load still costs four node cores, so eight times the load cannot fit on 32 cores until ingest, following and compaction are cheaper.
