# The gain of each switch

## Method

Each row turns off one optimization, with all others on. Two nodes, one catalog member, the store and the generator share 8 cores of a 32-core AMD EPYC virtual machine that has other work. The build has [decoded row groups](decoded-row-groups.md). Each row is one run of about 2,600 queries, and every answer was right.

```sh
lockstep cluster up --dir D --nodes 2 --catalog-nodes 1 --store-profile s3 --node-option disable=NAME
lockstep bench --dir D --scale 0.2 --history-rows 2000000 --warm-up 24s --duration 20s --long-query 0s --no-affinity
```

| Disabled | Query p50 / p99, ms | Node cores | Store GETs/s |
|---|---|--:|--:|
| Nothing, run first | 15.5 / 45 | 3.2 | 0.3 |
| Nothing, run last | 15.0 / 50 | 3.3 | 0.4 |
| `change_feed` | 87.0 / 266 | 3.2 | 585 |
| `routing` | 19.7 / 112 | 3.4 | 76 |
| `heap_scans` | 22.5 / 92 | 5.1 | 0.2 |
| `file_push` | 13.0 / 56 | 3.4 | 70 |
| `result_cache` | 13.9 / 52 | 3.8 | 0.6 |
| `hot_tables` | 13.5 / 33 | 3.1 | 0.4 |

[`warm_up`](warm-up.md) has its own entry. Differences of about 15 ms at p99 or half a core are within the noise of these runs.

## Verdicts

- The feed, routing and heap scans each cut p99 by about half or more.
- File push shows no gain in latency here, but saves 70 GETs a second at a fifth of the reference load.
- The result cache hit 0.8% of the statements, and **gains nothing on this workload**, in which every table changes within seconds. It stays for tables that change rarely, where a hit skips the whole execution.
- In-memory tables **gain nothing on any benchmark workload** since lookups run on the heap, and the run without them was the best. They stay for scans of a whole table with pending changes: 11 ms against 168 ms with 100 upserts ([row-changes.md](row-changes.md)). After these runs, they were changed to be dropped when idle, so that a rare wide scan no longer causes updates for minutes. That change was not measured alone.
