# Runs on one machine, up to `448f8ef6`

The targets are those of that time. [Benchmarks](../docs/reference/benchmarks.md) has the method and the newest figures.

At the reference load, the query p99 is 6.7 ms: about half of PostgreSQL's, and an eighth of that of `a850cde`. PostgreSQL has the
lower median, commits faster to its local disk, and needs about half the cores. No run had a wrong answer or a failed request.

All processes share one virtual machine with 32 AMD EPYC cores and 125 GiB, on a host with other tenants. There are two nodes with
every duty, the profile is `s3`, and queries use JSON. Latencies are in ms. [Cluster runs](cluster-runs.md) has separate machines.

## The reference load

Commit `224cd1d`, alternating, on new servers. Figures are the median of three runs, with the worst in parentheses. Each run measures
30 s instead of the default two minutes, with a fifth of the default history. That commit allocates each 8 GiB heap at start.

```sh
bin/compare --output results --loads 1 --systems "lockstep postgresql baseline" --baseline CHECKOUT \
  --history-rows 2000000 -- --warm-up 30s --duration 30s
```

| Measure | Lockstep | PostgreSQL 18 | `a850cde` | Target | Result |
|---|--:|--:|--:|---|---|
| **Query p99** | **6.7 (7.0)** | 13.8 (14.8) | 53 (56) | ≤ 4, and half of PostgreSQL's | **Missed** 4. The pairs' ratios are 0.43, 0.48 and 0.52. |
| Query p50 | 1.60 (1.63) | 1.06 (1.09) | 12.9 (16.6) | ≤ 1.2, and half of PostgreSQL's | **Missed** |
| The generator's own p99 | 3.1 (3.3) | 3.8 (4.8) | 4.8 (4.8) | | |
| Commit p50 | 57 (59) | 18 (19) | 92 (93) | ≤ 70 | Met |
| Commit p99 | 103 (108) | 70 (74) | 161 (166) | ≤ 120 | Met |
| Commit to dashboard p99 | 108 (111) | 65 (79) | 205 (216) | ≤ 130 | Met |
| PUTs per commit | 1.63 (1.66) | | 2.04 (2.05) | ≤ 2.5 | Met |
| Metadata per commit, KiB | 20.8 (20.8) | | 23.8 (24.0) | ≤ 24 | Met |
| Node cores | 6.2 (6.3) | 3.4 (3.6) | 8.7 (9.6) | ≤ 3.5, and PostgreSQL's | **Missed** |

These runs predate the version marker of each batch, which misses the target for PUTs: at 100 small commits a second, it raised them
from 1.8 to 3.6 per commit.

Every statement ran in the Java executor. [The journal](query-tail.md) has the profile and the attempts behind the misses.

## Cost of the fixes since `989b95bc`

Commits `989b95bc` and `448f8ef6`, alternating, three runs each on an otherwise idle machine; the median, with the range in parentheses.
Each run checked 40,372 answers, with no violation and no failed request. Its queries run in Java; in DuckDB, [fewer optimizer passes](bugs/duckdb-optimizer.md) do cost time.

```sh
bin/lockstep cluster up --dir D --store-profile s3
bin/lockstep bench --dir D --history-rows 2000000 --warm-up 30s --duration 30s
```

| Measure | `989b95bc` | `448f8ef6` |
|---|--:|--:|
| p50 of `query.recent` | 1.60 (1.53–1.70) | 1.67 (1.48–1.82) |
| Query p99 of the worst 10 s | 5.1 (4.9–6.3) | 4.6 (4.3–4.8) |
| Commit p99 of the worst 10 s | 141 (119–146) | 136 (130–142) |
| Node cores | 3.7 (3.4–3.9) | 4.0 (3.7–4.3) |
| Metadata KiB per commit | 23.0 (23.0–23.1) | 26.9 (26.7–26.9) |
| PUTs per commit | 1.56 (1.55–1.56) | 3.03 (3.01–3.05) |

The PUTs now **miss** the target of 2.5, because each metadata pack has a [version marker](bugs/restore-misses-lost-newest-packs.md).

## The dashboards workload

One run of the same commit, with `--systems lockstep -- --workload dashboards --warm-up 30s --duration 20s`, had a query p50 / p99 of
3.1 / 19.5, which **misses** the target of 2 / 12. Commits took 63 / 142, the nodes used 7.1 cores, and every statement ran in Java.
In the first 20 s after the cold start, the query p99 was about 8 s. Every statement of `dashboards-holdout` ran in Java
on its first run, at `0e4d167` with `--scale 0.05`.

## Not measured with this read path

PostgreSQL on `dashboards`, Iceberg with Nessie, the Arrow and PostgreSQL protocols, `retail`, `metering`, loads
above the reference, and one core's query rate. [Volume runs](volume-runs.md) has `--heavy` and a history larger than the caches.

## Growth

The target, at most twice the metadata requests and bytes, is met: the largest ratio is 1.3. This is one run of `81f1fd5c` in one
process, with an in-memory store and synthetic file entries. The 16 million entries show that metadata
scales to 4 PB, not that 4 PB was scanned.

| Growth | Requests per commit | KiB per commit | Requests per query | KiB per query |
|---|--:|--:|--:|--:|
| 2,000 to 200,000 tables | 1.0 to 1.0 | 7.7 to 9.0 | 16.1 to 17.1 | 3.9 to 4.7 |
| 1,000 to 1 million versions | 1.0 to 1.0 | 8.0 to 10.4 | 16.1 to 16.1 | 3.9 to 4.2 |
| 16,000 to 16 million entries, 1 million of them in one table | 1.0 to 1.0 | 8.5 to 9.2 | 16.1 to 16.3 | 4.4 to 4.2 |

```sh
./mvnw -Dquick -pl engine/maintenance -am test -Dtest=GrowthBenchmark -Dtest.heap=24g \
  -Dsurefire.failIfNoSpecifiedTests=false
```

## Commits through one root

The target of 2,000 commits/s with a p99 of 500 ms is met. [`CommitLoad 2100 20`](../docs/concepts/commit-protocol.md) at `000f557`, on 12 cores,
completed 2,088 (2,083) commits/s at a p99 of 251 (298) ms. One run at 3,000 completed 2,957 at 300 ms, with 660 commits/s
per busy core. This is the protocol alone, in one process, with modelled store and catalog latencies.
