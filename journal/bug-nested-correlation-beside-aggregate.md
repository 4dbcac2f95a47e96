# A correlated subquery beside the aggregate of another one fails

- Ids: none
- Rank: 3
- Status: open
- Finder: a developer (a model), generating correlated ROLLUP queries
- Known issue: A LATERAL or correlated subquery that selects both an aggregate without `GROUP BY` (or with `ROLLUP`) and a further correlated subquery can fail with `INTERNAL`; move the inner subquery to the outer query.

## Symptom

`FROM c, LATERAL (SELECT (SELECT count(*) FROM c c2 WHERE c2.id < c.id), count(*) FROM o WHERE customer = c.id)` fails. So did 10 of 450 generated statements with ROLLUP or CUBE, all of this form.

## Cause

Plain DuckDB 2.0.0.1 fails with "Failed to bind column reference", with and without its optimizer.

## Fix

It needs a fix of DuckDB's decorrelation.

## Failed attempts

None.

## Cost

None.

## Tests

`CorrelatedGroupingTest.selectsASubqueryBesideTheTotal` is expected to fail.
