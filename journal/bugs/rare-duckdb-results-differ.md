# Rare forms that a later DuckDB answers differently

- Status: open
- Rank: 3
- Found by: [the replay of DuckDB's tests](../duckdb-test-replay.md)

**Symptom.** DuckDB 2.0.1 gives these results, and its main branch corrects them.

| Form | Result |
|---|---|
| `GROUP BY x, "0"`, where the alias `"0"` is also the index of the item `x` | `"0"` has the value of `x` |
| `GROUPING SETS ((), ())` without an aggregate | One row instead of two |
| `false IN (EXISTS (...))`, with one element that has a subquery | It compares with that subquery's rows. |
| A correlated aggregate without rows in an `IN` list | NULL instead of the list's result |
| `LIMIT` over a `UNION ALL` in the recursive term of a CTE | It limits each operand. |
| `COLUMNS(lambda ...)` over `FULL JOIN ... USING` | It omits the joined column. |
| `doc['0']` of a JSON object | NULL; `doc -> '0'` is right |
| `json_merge_patch` of a target that is no object | It keeps the patch's nulls. |
| `'0.000001234e6'::DECIMAL(4,2)` | 0.00 |
| `min(interval, n)`, `max(interval, n)`, `arg_min_nulls_last` over a union, `quantile(x, q ORDER BY x DESC)` | Another row |
| `5 + ~ 2 & 12` | `~` applies to `2 & 12`. |
| `UNION`, `VARIANT`, `BIGNUM`, `GEOMETRY` and nanosecond values, and years before 1 | Several casts and functions |

`UNPIVOT` over `FULL JOIN ... USING`, two lateral `unnest`s read by two lateral subqueries, and [one kind of semi join](keyless-join-reads-shifted-columns.md) get `INTERNAL`.

**Attempts.** None. Each would need a rewrite of its own, and the next release of DuckDB removes them together.

**Test.** `DuckDbDefectsTest.readsANumericKeyOfAJsonObjectBySubscript` is expected to fail. The replay shows the others.
