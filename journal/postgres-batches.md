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
which took three quarters of its time. Not tried: a cache of catalog results, validated by the digests of their definitions.
