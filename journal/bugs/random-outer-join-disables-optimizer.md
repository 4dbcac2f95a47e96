# Beside `random()` in an outer join's condition, other joins compare all pairs

- Status: open
- Ids: K36 (the rest)
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of SQL answers

## Symptom

With `random()` in a join key, or in the `ON` of an outer join or of a join with a subquery, a comma join of the same statement compares all pairs of rows.
So does a CTE with two readers that is a cross product, if it has a subquery or calls a function. The answers are right.

## Cause

[The fix of K36](shared-cross-product-not-filtered.md) pins a random condition with a subquery, which DuckDB does not accept in a lateral join and does not always plan in an outer one, and which [hides a join key](random-join-key-not-hashed.md). Those statements still run without the optimizer.
A function in such a CTE may be an aggregate that two evaluations could compute differently, and the syntax tree does not tell.

## Test

`JoinPlanTest.hashesAJoinBesideARandomOuterJoinCondition` is expected to fail.
