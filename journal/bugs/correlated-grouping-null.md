# GROUPING() is NULL in the total row of a correlated subquery without input rows

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL and storage over HTTP

## Symptom

`FROM customers c, LATERAL (SELECT grouping(status) AS is_total, count(*) FROM orders WHERE customer = c.id GROUP BY ROLLUP (status)) WHERE is_total = 1`
omits each customer without orders. PostgreSQL 15 returns them with the count 0.

## Cause

Inferred from the results: DuckDB decorrelates the aggregate by grouping on the outer columns, and restores the total row of an empty
input with a left join. It corrects the counts of that row, but not its `GROUPING()`. This happens in its binder, so the Java
executor gets the same plan.

## Fix

`GroupingCalls` replaces each call with `coalesce(grouping(...), <all bits set>)`, since the restored row belongs to the empty grouping set.
A repeated empty set is refused: see [correlated-repeated-total.md](correlated-repeated-total.md).

## Failed attempts

None.

## Cost

None.

## Tests

`CorrelatedGroupingTest.marksTheTotalRow` failed without the fix.

DuckDB 2.0.1 repairs this defect, so `GroupingCalls` was [deleted](../cached-analysis.md#workarounds-that-expire).
