# Binding SQL to versions

## Problem

DuckDB must run a user's SELECT on tables that its catalog does not hold, whose files differ for every statement. The binding must be safe, since DuckDB's settings cannot keep one dataset's cached files from another's reader. It must cost little beside a 2 to 4 ms statement, and nothing for each of 200,000 tables.

All timings are from a shared 32-core AMD EPYC virtual machine whose load average was between 4 and 45. Compare figures only within one table.

## Options

| Option | Cost | Why not |
|---|---|---|
| A permanent view for each table, over `query(getvariable(...))` | 1.9 ms, plus 0.2 ms for each variable; inline subqueries took 2.0 to 3.0 ms in the same, noisy run | Needs DDL and eviction for each name, collides with DuckDB's own schemas, and gives one relation per table instead of one per scan |
| Splice subqueries into the user's text | Not built | DuckDB would run text that a Java tokenizer had interpreted. `DESCRIBE t` has no source position, and generated SQL leaks into column names. |
| Rewrite the syntax tree for every statement | 11.1 ms (p50) | Several calls into DuckDB's parser |
| **Rewrite the tree once for each shape, and fill in slots** | **0.02 ms (p50)** | Chosen |

The last two rows are the `parse` stage of `QueryBenchmark#measureDashboards` without and with the template cache. The whole statement took 17.3 and 6.0 ms.

## Design

A statement is parsed twice: as written, and with a placeholder for each literal. If the trees differ only in those constants, the second is validated against the allowlist and rewritten, and DuckDB formats it as the template. Otherwise, as for `#1`, the template serves that exact text only.

- DuckDB runs only text that it generated from a validated tree, plus literals. The tokenizer decides nothing about safety.
- Every table and CTE name is replaced. A mistake in CTE scoping therefore gives "not found", not a system view or a file.
- The formatted text is parsed once more. It is refused if it lost any part of the tree or fails the allowlist. Strict equality was too strict: `VALUES` gains a wrapping SELECT on every round trip.
- Filters come from the syntax tree, not from DuckDB's optimized plan, so they are cached with the template. The price is that equalities do not propagate across joins.

## Parameters are inlined

A prepared statement is bound and optimized once to prepare it and again to run it. The same aggregation over 50,000 rows, on one thread, in two runs:

| | p50, ms |
|---|---|
| `prepareStatement`, then `executeQuery` | 3.3, 2.7 |
| `Statement.executeQuery` | 2.5, 1.6 |

Reusing one prepared statement took 1.8 ms where plain text took 2.0 to 3.0 ms. That was not pursued: the text of a statement changes with the files that it reads.

## Threads and settings

Medians in ms, with the settings alternating. The two baselines differ because one ran first in each round.

| Setting | Panel | Join | Insert from Parquet |
|---|---|---|---|
| One thread | 2.1 to 2.4 | 3.7 to 3.8 | 2.4 to 2.9 |
| Eight threads | 2.6 | 4.9 | 2.9 |
| No `compressed_materialization` | 1.8 | 3.5 | 2.4 |
| 13 more optimizers off | 1.7 | 3.4 | 2.3 |
| `async_threads = 0` | 2.2 | 4.1 | 2.1 |
| `block_allocator_memory`, background allocator threads, unstreamed results | no change | no change | no change |

On a cluster at a fifth of the reference load, DuckDB's 31 background threads used a quarter of each node's CPU time. The thread count is per instance, so there are now two instances: a serial one, and a parallel one for scans above 2 million rows. The nodes' CPU use fell from 14.2 to 7.0 cores. That run also included distinct values in column bounds, which removed most exact conflict checks, so the gain of the second instance alone is not known.

## Surprises in the JDBC driver

- With streamed results, an error before the first batch arrives as "Invalid result set". The engine [reads the cause from the native result](bugs/spill-limit-refused-late.md). Release 2.0.1.0 reports it at once, and was [adopted later](duckdb-upgrades.md).
- `getObject` returns the same TIMESTAMPTZ for two instants in a daylight-saving overlap of the JVM's zone. The engine reads microseconds, and sets the JVM's zone to UTC for nested values.
- Closing a connection interrupts a statement that is starting, but not one that is fetching. Only `max_execution_time` does.
- DuckDB pushes a user's filter below the anti join that removes replaced rows, so a cast could fail on a row that no longer exists. After such an error the engine retries with `OFFSET 0`, which nothing is pushed through.
