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
It ran the same command for 420 s, at `42040f0c` with the six commits that end in `640b59b7`. All 62,389 answers were right, and 5,450 requests failed. Twelve more query nodes joined after 140 s, without the cache; six of them got a shard.

| Query nodes | Queries | Failures/s | Commits | Received, MB/s |
|---|---|--:|---|--:|
| 12, the first minute after the warm-up | 11,000 to 19,000 / 46,000 to 50,000 | 43 | 245 / 500 to 2,400 | 104 |
| 12, from 100 to 140 s | 185 to 406 / 29,000 to 40,000 | 4 to 9 | 230 to 250 / 430 to 1,300 | |
| 24, from three minutes after they joined | 48 to 119 / 2,400 to 8,600 | 1 to 2 | 230 to 320 / 560 to 1,400 | 81 |

Both targets are **missed**: a p99 of 50 ms, and 3 bytes received for each of the 22 MB/s that writers staged. It was 4.7 with twelve nodes.

| | Computing | Sending | Withheld | Idle | Cores in the nodes; in statements |
|---|--:|--:|--:|--:|--:|
| 12 query nodes, overloaded | 61% | 28% | 11% | 0% | 8.3; 2.6 |
| 24: the first twelve | 57% | 20% | 7% | 16% | 7.6; 2.1 on all 24 |
| 24: the later twelve | 37% | 14% | 5% | 44% | |

The commits no longer stall, and a statement costs 23 ms instead of 75. What stands in the way:

1. **Two thirds of the nodes' CPU time is outside statements.** In two profiles, 19 and 24% of the Java samples compared the keys of `LATEST BY` files, much of it while following commits. `de3cf3e3` stops that for resident tables, and was not run here.
   Twelve nodes also refused 800 requests a second.
2. **Aggregates of the dataset's last minutes time out,** probably because their [fragments wait for their turns](bugs/shard-fragments-wait-for-turns.md). At 1.4 a second, they match the remaining failures.
3. **Every owner receives all metadata,** 0.9 MB/s, and the nodes still make 215 to 390 GETs a second.
4. Planning a view's scan file by file took 10 to 15% of the samples.

So 300 machines would fail too, and are not worth borrowing yet.

## Failures

The 24 query nodes then ran `fleet` at the reference load from a new store, in three zones, with delays in the network. No request failed, and all 262,624 answers were right. Figures are p99s of 10 s.

| Fault | Before | During | Target | Reaction |
|---|---|---|---|---|
| A query node, 200 ms for 30 s | Queries 111 to 178 | 452 to 493 | 2x: **missed** | Marked after 5 s. The generator avoids only silent nodes, so it probably kept sending it requests. |
| The sequencer, 80 ms for 30 s | Commits 222 to 333 | 6,328, 5,177, then 989; 411 to 427 afterwards | 2x within 15 s: **missed** | Replaced after 7 s, by a node whose code was cold |
| The catalog's leader, 200 ms for 30 s | Commits 411 to 427 | 4,078, then 502 and 371 | Met | Resigned after 4 s |
| A store member, 200 ms for 25 s | Commits 438 | 898 to 1,019, and 817 afterwards | None | The median rose from 148 to 256 to 442, and did not return. The host withheld 23% of the sequencers' time; the causes were not separated. |
| A store member is removed | Commits 817 | 1,235 and 3,594 | No failure: met | 14 s |
| One zone is lost for 35 s | Commits 630 to 780 | 20,431, 14,516, 8,905; queries 32 to 68 | 5 s: **not shown** | The generator is no shipped client, and waits 20 s for a request that it has sent. |

After the removal, one store member held the only copies of its zone for all six shards. Spreading over zones outranks even shares, so zones should have equal numbers of members.
