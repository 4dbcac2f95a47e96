# Runs on a large history, and heavy ingest

`bin/measure-volume` times queries on a history that exceeds the caches. It shows what one query costs on a large table. It is not a run on 4 PB.

```sh
bin/measure-volume D load    # 1,037 million rows in 1,728 files: 17.9 GB, or 20.5 times the caches
bin/measure-volume D scan,repeat,cold,dashboards
```

**The times below are for `--days 92`:** 331 million rows in 552 files, which are 5.7 GB or 6.5 times the caches.
The full history has not been timed on an idle machine. On it, every answer was right, the first four forms fetched 1.41 to 1.42 times
the chunks that they need, and the first eight made as many requests as below.

## Method

- One node, one catalog member, one store with the `s3` profile, and the client are separate processes on an idle machine with 32 AMD EPYC cores.
  The node has an 8 GiB heap, `memory-cache-size=512MiB` and `cache-size=320MiB`. The commit is `469a1cf6`.
- The table has 24 columns and `CLUSTER BY (tenant_id, event_time)`. Its 2,000 tenants have 12 to 1,119 vehicles, and 3.6 million events a day.
  `lockstep commit` loads six hours at a time, in time order, with 12 uploads in flight. Compaction sorts the files.
- Every answer is compared with one that is computed from the row generator, without SQL. A difference ends the run.
- Each query has a random period, and a tenant chosen in proportion to its rows.
- Before a **cold** query, `POST /v1/cache/clear` evicts all rows and footers. Manifests, plans and compiled code stay.
- GETs and bytes are the store's counters, so they include footers and hedged requests. The **ratio** divides those bytes by the column chunks
  needed, which the client computes from the files' footers. A filter's column counts only where statistics do not decide the filter.

## Cold queries

Three runs with `--samples 34`. Latencies are in ms, and the maximum is that of all 102 queries. The targets are 300 ms at p99 and a ratio of 1.5.

| Form | p50 | Maximum | GETs | MB | Ratio |
|---|--:|--:|--:|--:|--:|
| One tenant over 7 days, `direct` | 149-157 | 232 | 233 | 9.9 | 1.35 |
| Through a `join` | 189-193 | 271 | 234 | 9.9 | 1.35 |
| Through a `subquery` | 179-190 | 236 | 232 | 9.9 | 1.35 |
| Through a `cast` | 150-156 | 206 | 231 | 9.9 | 1.35 |
| `SELECT * ... LIMIT 10` | 90-100 | 169 | 2 | 1.2 | |
| The latest 50 rows, all columns | 181-188 | 288 | 12 | 11.7 | |
| `count(*)` | 1-2 | 9 | 0 | 0 | |
| `max(event_time)` | 60-71 | 146 | 2 | 0.3 | |

Other forms, from one run with `--samples 8`. Select them with `--forms REGEX`.

| Form | p50 | Maximum | Ratio |
|---|--:|--:|--:|
| `trunc`, `exists`, `text`: 7 days through `date_trunc` and a scalar subquery, `EXISTS`, a cast to text | 157-192 | 262 | 1.34-1.37 |
| `vehicles`: a join on a column that is not a clustering column | 202 | 243 | **1.69** |
| `month`: one tenant over 30 days | 279 | 301 | 1.31 |
| `tenant-latest`: one tenant's latest 50 rows | 91 | 134 | |
| `extent`: `min`, `max` and `count(*)` together | 160 | 201 | |
| `direct`, `join`, `cast` and `latest` with `/pg`, on the PostgreSQL port | 154-229 | 266 | 1.33-1.36 |
| The same with `/duckdb`, a function that only [DuckDB](../docs/reference/sql.md#executors) has | 166-217 | 294 | **3.2** |

DuckDB evaluates the filter again, so it also fetches the time column.

## Repeated queries, scans and dashboards

| Measure | Target | Result |
|---|---|---|
| One tenant over all 552 files, repeated 100 times | 100 ms over 1,500 files; no GET | p50 26-31 ms, p99 41-53 ms; no GET. The first execution takes 424-495 ms. |
| A cold grouping of three columns of all rows | 8 million rows/s per core, on all cores | 10.0-11.0 million rows per second of node CPU, but on only 15-17 cores: 146-185 million rows/s. |
| The same, as a node's first query | | 3.5-3.9 million rows per second of CPU; 69-77 million rows/s |
| The same in DuckDB | | Did not finish in 25 s. Its rows arrive on one thread. |
| `fleet` at `--scale 0.25` for 25 s, beside continuous scans and nine stalled readers | p99 at most twice that alone; no failure | p50 / p99 1.7 / 4.4 ms, against 1.5 / 6.4 alone; no failure |

The first three rows are three runs, and the others one. The dashboards ran alone first, on a node that had just started, which favors the second figure.
Beside dashboards, the node slows its scans to about five cores.

## Heavy ingest

Commits of 10,000 rows at the reference rates, on two nodes of an idle 32-core machine at `986df544`. Figures are the median of three runs, with the
worst in parentheses. No request failed, and no answer was wrong. The query windows were not full, which favors the queries.

```sh
lockstep bench --dir D --heavy --history-rows 500000 --preload-window 10s --warm-up 60s --duration 30s
```

| Measure | Result | Target |
|---|---|---|
| Query p50 / p99, ms | 1.84 / 8.1 (2.46 / 11.5) | 2 / 12 |
| Commit p50 / p99, ms | **111** / 246 (121 / 269) | 110 / 250 |
| Node cores | 8.8 (9.9) | 12 |
