# A correlated subquery without input rows has one total row for several empty grouping sets

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing SQL and storage over HTTP
- Known issue: A correlated or LATERAL subquery that repeats the empty grouping set, as in `GROUPING SETS ((), ())`, returns only one total row for an outer row that matches nothing.

## Symptom

With `GROUP BY GROUPING SETS ((), ())` in a LATERAL subquery, an outer row that matches nothing gets one total row instead of two.

## Cause

Inferred from the results: DuckDB restores the total row of an empty input with a left join, which adds one row.

## Fix

DuckDB's binder must add one row for each empty set, or Lockstep must refuse the statement.

## Failed attempts

None.

## Cost

None so far.

## Tests

`CorrelatedGroupingTest.repeatsTheTotalRow` is expected to fail.
