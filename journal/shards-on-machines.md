# Shards on separate machines

## Questions

At the real data rate the busiest dataset once grew to 32 replicas that each needed all of it, with a [p99 of 15 s](real-rate-machines.md). Shards now run as processes on one machine. That cannot show:

1. Do twelve one-core machines serve that dataset with a p99 of 50 ms, when every slice, fragment and forward crosses a real link whose traffic costs the same core? How many bytes do they receive for each byte ingested?
2. Do a slow machine and a lost zone cost what the detectors promise, when the delay is in the network and not in a paused process?
3. What must change before 300 machines are worth borrowing?

The smallest cluster for that has 27 machines: the twelve query nodes, three ingest and maintenance nodes, two sequencers, six store members, three catalog members and a generator.

## First run: a collapse

At `df623bf6`, an hour after shards first ran. Query nodes had one core, ingest nodes four and the others two; the store had the `s3` profile. A connection took 2.3 ms at the median. No answer was wrong. Pairs are p50 / p99 in ms.

```sh
bin/measure-cluster bench CONFIG a --workload telemetry --datasets 1 --tables 33 --writers 34 --query-rate 140 --history-rows 75000000 --warm-up 60s --duration 120s
```

| Run | Queries | Commits |
|---|---|---|
| That command: full windows, and the load at once | Almost none was answered in 180 s | Stalled at 5,000 to 35,000 for two minutes, then 240 / 505 |
| 3 million rows of history, windows of 20 s, and a ramp | 180 / 1,900 at 65 a second; saturated at 110 | 240 / 450 to 930, and stalled after 80 s |

| Second run at saturation | Computing | Sending | Withheld | Idle | MB/s sent |
|---|--:|--:|--:|--:|--:|
| Query nodes | 65% | 24% | 11% | 0% | 2 |
| Ingest and maintenance | 16% | 10% | 1% | 73% | 128 |
| Sequencers | 7% | 10% | 1% | 82% | 23 |
| Store | 14% | 36% | 10% | 38% | 279 |

- **A statement cost 75 ms of CPU time.** Most slow ones were panels on views. They did not use the resident rows, and opened 100 to 1,000 unsealed files each.
- **The query nodes received 140 MB/s,** of which they fetched 81. They allocated 1.85 GB/s, and promoted 444 MB/s in heaps of 1 GiB.
- **A cold start did not converge.** Each statement was cancelled after 20 s, and each node fetched 1.4 to 3.1 GB.
- **One of three maintenance nodes had nearly the whole backlog,** of up to 3,000 entries, which probably stalled the commits.

*Wrong guess:* that a pinned process predicts such a machine. The tunnel and the host take a third of its core. A profile of one query node was lost, because the cluster was returned before its size was checked.

## Second run

The same questions, on the same 27 machines, after these changes: shards load and cache their views before the first query, seal steps go to idle nodes, refused clients wait longer, and nodes use the ahead-of-time cache.
