# A cross product in a CTE with two readers was computed in full

- Status: fixed
- Ids: K36
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`WITH p AS (FROM a, b) FROM p WHERE k = j AND ... UNION ALL FROM p WHERE k = j AND ...` stored every pair. The answer was right.
So did a comma join in a statement with `random()` in an `ON` condition, which [turned the optimizer off](joins-compare-all-pairs.md).

## Cause

`cte_filter_pusher` and `expression_rewriter` are off; see [duckdb-optimizer.md](duckdb-optimizer.md).

## Fix

`a` or `b` may be a view with `random()` or a `LIMIT`, which must be evaluated once. So `SharedCrossProducts` stores the operands in CTEs of their own, and inlines only the product.
`RandomFilters` treats the `ON` of an inner join with a named table like a `WHERE`, and the optimizer stays on. [Some forms remain](random-outer-join-disables-optimizer.md).

## Failed attempts

None.

## Cost

Such a statement is parsed again for each run in DuckDB.

## Tests

`JoinPlanTest.hashesTheCrossProductOfACteThatTwoReadersFilter` and `hashesAJoinBesideARandomJoinCondition` failed without the fix. `evaluatesTheOperandsOfASharedCrossProductOnce` and `evaluatesARandomJoinConditionForEachPair` check the rows.
