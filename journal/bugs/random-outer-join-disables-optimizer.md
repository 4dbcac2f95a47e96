# Beside `random()` in an outer join's condition, other joins compare all pairs

- Status: open for keys that are not two qualified columns
- Ids: K36 (the rest)
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of SQL answers

## Symptom

With `random()` in a join key, or in the `ON` of an outer join or of a join with a subquery, a comma join of the same statement compares all pairs of rows.
So does a CTE with two readers that is a cross product, if it has a subquery or calls a function. The answers are right.

## Cause

[The fix of K36](shared-cross-product-not-filtered.md) pins a random condition with a subquery, which DuckDB does not accept in a lateral join and does not always plan in an outer one, and which [hides a join key](random-join-key-not-hashed.md). Those statements still run without the optimizer.
A function in such a CTE may be an aggregate that two evaluations could compute differently, and the syntax tree does not tell.

## Partial fix

In such a statement, `CommaJoinKeys` copies each `x.a = y.b` of a `WHERE` into the comma join of `x` and `y`, which DuckDB hashes without the optimizer.
The syntax tree does not say to which table an unqualified name belongs. Those keys, the comma joins of another view, and the CTE remain.

## Failed attempt

`CASE WHEN a.k = b.k THEN random() < 0.5 END` reads both operands, so no pass pushes it down, and the optimizer could stay on. But `join_order` then joined a third table first, also for a left join,
and drew once for each triple of rows: groups that must have 0, 10 or 20 rows had 6 to 16. `OFFSET 0` around the join prevents that, but hides its tables' names.

## Tests

`JoinPlanTest.hashesAJoinBesideARandomOuterJoinCondition` failed without the fix. `hashesAnUnqualifiedKeyBesideARandomOuterJoinCondition` is expected to fail.
