# One cached analysis for each shape of statement

## Problem

A statement's names were resolved twice: once for the plan cache, and again by a binder that probed DuckDB and rewrote text.
Only the plan was cached. So every statement that ran in DuckDB, and every one that the binder vetoed, repeated all probes.
`CASE WHEN count(*) > 5 THEN sum(fuel) ELSE sum(fuel) * 1.1 END` took 37 DuckDB requests each time. The PostgreSQL port planned each view with decimals before each query.
Three tests of tokens decided whether a plan was inspected at all, and each miss was a wrong answer.

## Decision

| Part | What it does |
|---|---|
| `ResolvedStatement` | The only walk over tables and views. Every execution repeats it, so no cache sees rights, policies or the default dataset. It yields the shape: templates, table columns and view signatures. |
| `AnalyzedStatement` | The rewritten SQL with markers for tables and literals, the columns, and what a Java plan needs. Fallbacks, descriptions and SQL writes share it. |
| `PlanBuilder` | Runs the cast rewrites again on the SQL with slots, and plans the result. Wide decimals, rounded strings and JSON numbers no longer need DuckDB. |
| `Rewrite`, `Rewrites` | One interface with a method for each stage, and one ordered list |

The plan and the analysis are two caches under one shape key. A plan leaves more values open, since the executor checks each at run time, and its template has no table names.

## Which literals can be replaced

The rewrites work on text with its values inline. Reusing their result needs to know where each value went. None of the rejected options was built.

| Option | Why not |
|---|---|
| Analyze with `$n` for the values | Four rewrites number placeholders of their own, and DuckDB silently stops binding at a parameter without a type. Errors would show `$1`. |
| Analyze again with unique values, and compare | Twice the requests, and `DECIMAL(2,1)` has no unique values. |
| Key a rewritten statement by all values | One `now()` defeats it. |
| **Trace each literal by its text and its two adjacent tokens** | Chosen. It needs no request. |

A literal stays open only if the result has exactly the occurrences of its slot. Otherwise the analysis is pinned to it: `vehicle = 1` beside `GROUP BY 1` is pinned, and the next vehicle gives the general entry.
A rule that reads a value returns what it reads from `classifyValue`, which becomes part of the key.

**A wrong guess:** that only the rewrites read values. DuckDB's binder evaluates a constant argument, and drops the call if that is NULL. So `lossy * nullif($1, 0)` shows no lossy cast for 0, and needs one for 1.
`EvaluatedVariables` puts such values into the key. The Java plan is inspected with slots, which the binder cannot evaluate.

Not cached: statements that read `information_schema` or a temporary relation of a write, that have a hexadecimal BLOB or a column named like a session keyword, or that exceed 100,000 characters.

## Results

CPU milliseconds per repeated statement with a new literal, of one node and its DuckDB processes, on 2,000 rows. Each figure is the median of three rounds; the machine had several times more runnable threads than cores.

| Statement | 0.4.0, two runs | Now, two runs |
|---|--:|--:|
| Table, HTTP | 0.57; 0.70 | 0.81; 0.47 |
| Table, PostgreSQL | 0.44; 0.52 | 0.56; 0.41 |
| Materialized view, HTTP | 0.53; 0.59 | 0.83; 0.80 |
| Materialized view, PostgreSQL | 3.9; 4.7 | 0.60; 0.53 |
| That `CASE`, HTTP | 62; 86 | 1.33; 0.83 |
| That `CASE`, PostgreSQL | 0.41; 0.50 | 0.62; 0.32 |
| `list(x)[1]`, which DuckDB runs | 4.8; 6.2 | 5.6; 4.3 |
| `UPDATE` of one key | 64; 78 | 73; 78 |

Within a run, no Java statement's median exceeds 1.8 times the table's on its port. Single rounds do: the first run had only 30 of the `CASE` statements in a round, and one round took 4.3 ms. The second had 1,000.
The view over HTTP was slower in both runs, and that was not traced.

| Change | Its own gain |
|---|---|
| Caching the columns of views | The PostgreSQL port's view: 1 request to 0 |
| Caching the analysis | A fallback with two scales sends only its query: 1 request (`CachedAnalysisTest`) |
| Planning the rewritten SQL | That `CASE` runs in Java: 0 requests |
| Inspecting every plan | None. A new shape costs up to two more requests, and an uncached write one. |

`RepeatedQueryCostTest` and `WorkloadPlanningTest` assert no request for repeated queries of any tenant, on both ports. In 3,100 statements of `telemetry`, all ran in Java with 21 plans. An `UPDATE` went from 14 requests to 13, and an upsert from 25 to 26: most check and apply the change.

## Workarounds that expire

`RewriteNecessityTest` has a statement for each rewrite that plain DuckDB gets wrong. With DuckDB 2.0.1, seven of its 30 cases failed because DuckDB was right.
Five of those rewrites were deleted, as all their other tests passed without them: `GroupingCalls`, `NestedCtes`, `SortedWindows`, `RepeatedTotals` and `CorrelatedCounts`.
`EmptyAggregates` and `RandomFilters` were only partly fixed, and got other statements. So one fixed case does not show that a rewrite can go.
For `SortedWindows`, a new layout of hash groups could have hidden the defect. With 1.5 million partitions, 2.0.0 was wrong in 1,499,989 and 2.0.1 in none.

## What is left

Statements over 1 Mi characters without decimals or JSON are still not inspected. A statement whose whole text is rewritten reads a materialized view's raw rows if DuckDB runs it.
