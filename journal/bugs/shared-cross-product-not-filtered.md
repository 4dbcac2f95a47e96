# A cross product in a CTE with two readers is computed in full

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: A join that DuckDB runs compares all pairs of rows, and can time out, if it is a CTE without a condition that two readers filter; write the key in the join.

## Symptom

`WITH p AS (FROM a, b) FROM p WHERE k = j AND ... UNION ALL FROM p WHERE k = j AND ...` stores every pair. The answer is right.

## Cause

`cte_filter_pusher` and `expression_rewriter` are off; see [duckdb-optimizer.md](duckdb-optimizer.md).

## Fix

Inlining the CTE would give each reader its own join. But `a` or `b` may be a view with `random()` or a `LIMIT`, which must be evaluated once, and a template does not know what its names denote.

## Failed attempts

None.

## Cost

None.

## Tests

`JoinPlanTest.hashesTheCrossProductOfACteThatTwoReadersFilter` is expected to fail.
