# Combining the executions of a batched upsert

JDBC sinks send one `INSERT ... ON CONFLICT` for each row. Each cost a DuckDB session and a file: about 30 rows a second.
One multi-row statement is not equivalent: it refuses a repeated key, and has one row count.

| Option | Verdict |
|---|---|
| Keep the last row of each key | Wrong for partial updates, counters and `LATEST BY`, and hides the errors of dropped rows. |
| Merge, and bisect unless the count is 0 or all | Exact, but a mixed batch needs more statements than rows. |
| Rounds: the engine applies each key's first pending row and reports every row's outcome | Chosen. The engine compares the typed keys. A key with n rows needs n rounds, except with `DO NOTHING`. |
| The upsert or append operation, without DuckDB | Chosen where every value is a parameter, at most cast to its column's type, that needs no assignment cast, and `DO UPDATE` only copies from `excluded`. Unless whole rows are replaced, `DirectBatch` queries the stored rows by key and applies the executions to them in order. |

Rows with different keys commute only without a subquery, a window or a changed key, so other statements run separately.
A round has at most 256 rows, since more keys are read as a range. After any error the batch is undone and bisected in order, and a
single row runs as the client sent it. A transaction with an idempotency key is not combined: its fingerprint must not depend on
where a driver splits a batch.

`UpsertBatchTest` compares rows, counts and errors with separate executions.

## Measurements

One node and pgjdbc shared six cores at a load average near 200. Rows a second, with a commit for each 500 rows, in three runs of 2 s:

| Form | Rows a second |
|---|--:|
| Whole row (the upsert operation) | 9,820 / 14,054 / 15,241 |
| Whole row, 10 distinct keys | 13,836 / 15,416 / 17,187 |
| `DO NOTHING` (rounds) | 369 / 800 / 822 |
| Partial `DO UPDATE` (rounds) | 736 / 887 / 734 |
| `LATEST BY` (rounds) | 705 / 820 / 790 |

Debezium's task reached only 334 rows a second in one cold run of 1,500 rows. It sends four catalog queries before each 500 rows,
which took three quarters of its time.

### Without DuckDB

`BatchBenchmark` commits every 500 rows of five columns to a node in its own process. Thousand rows a second, in three rounds of one run for each version, not alternated:

| Form | SQL | `DirectBatch` |
|---|---|---|
| Whole row, which was direct before | 21, 33, 39 | 35, 42, 40 |
| Plain insert | 1.0, 1.0, 1.0 | 64, 72, 70 |
| `DO NOTHING`, with all keys present | 0.9, 0.9, 1.0 | 78, 82, 86 |
| Partial `DO UPDATE` | 1.0, 0.9, 0.8 | 42, 40, 38 |
| `LATEST BY` | 1.0, 1.0, 0.9 | 37, 32, 33 |

A `DO UPDATE` with an expression or a `WHERE` still runs in rounds; a counter did 900 to 1,000 rows a second. Not tried: passing the rows to DuckDB as a typed relation instead of `VALUES` text.

### Debezium's sink

`bin/compare-sinks`, one task that upserts, at a load average of 10 to 120. Thousand rows a second:

| Store profile | Settings | Rate |
|---|---|---|
| `none` | Default, before [the catalog cache](postgres-catalog-conflicts.md#scopes) | 0.8, 0.9 |
| `none` | Default, two runs | 12.8, 20.1; 8.1, 11.6, 18.2 |
| `none` | Default, beside 2,000 tables and 29 to 40 `CREATE TABLE` a second | 4.6, 5.5, 6.4 |
| `s3` | Default | 5.2, 7.1, 7.5 |
| `s3` | `batch.size` and `max.poll.records` of 5,000 | 22.0, 23.4, 25.4 |

By default the task waits for a commit after each 500 rows, so 10,000 rows a second leave 50 ms for a batch, including the store's latency. The first round of each run starts with cold JVMs.
