# A cross product in a CTE with two readers is computed in full

- Status: open
- Ids: K36
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`WITH p AS (FROM a, b) FROM p WHERE k = j AND ... UNION ALL FROM p WHERE k = j AND ...` stores every pair. The answer is right.
So does a comma join in a statement that has `random()` in an `ON` condition, which [turns the optimizer off](joins-compare-all-pairs.md).

## Cause

`cte_filter_pusher` and `expression_rewriter` are off; see [duckdb-optimizer.md](duckdb-optimizer.md).

## Fix

Inlining the CTE would give each reader its own join. But `a` or `b` may be a view with `random()` or a `LIMIT`, which must be evaluated once, and a template does not know what its names denote.

## Failed attempts

None.

## Cost

None.

## Tests

`JoinPlanTest.hashesTheCrossProductOfACteThatTwoReadersFilter` and `hashesAJoinBesideARandomJoinCondition` are expected to fail.
