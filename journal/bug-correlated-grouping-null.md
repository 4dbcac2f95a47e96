# GROUPING() is NULL in the total row of a correlated subquery without input rows

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing SQL and storage over HTTP
- Known issue: In a correlated or LATERAL subquery with ROLLUP or CUBE, `GROUPING()` is NULL in the total row of an outer row that matches nothing, so a filter on it drops that row.

## Symptom

`FROM customers c, LATERAL (SELECT grouping(status) AS is_total, count(*) FROM orders WHERE customer = c.id GROUP BY ROLLUP (status)) WHERE is_total = 1`
omits each customer without orders. PostgreSQL 15 returns them with the count 0. With `GROUPING SETS ((), ())`, such a
customer has one total row instead of two.

## Cause

Inferred from the results: DuckDB decorrelates the aggregate by grouping on the outer columns, and restores the total row of an empty
input with a left join. It corrects the counts of that row, but not its `GROUPING()`. This happens in its binder, so the Java
executor gets the same plan.

## Fix

DuckDB must correct the value. Before that, `coalesce(grouping(...), <all bits set>)` in place of each call would give the right
value, since the restored row belongs to the empty grouping set; the column's name must then be preserved.

## Failed attempts

None.

## Cost

None so far.

## Tests

`CorrelatedGroupingTest.marksTheTotalRow` is expected to fail.
