# A correlated subquery without input rows has one total row for several empty grouping sets

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL and storage over HTTP

## Symptom

With `GROUP BY GROUPING SETS ((), ())` in a LATERAL subquery, an outer row that matches nothing gets one total row instead of two.

## Cause

Inferred from the results: DuckDB restores the total row of an empty input with a left join, which adds one row.

## Fix

The statement is refused. Only DuckDB's binder knows whether a subquery is correlated, and it refuses to sample one that is. So `RepeatedTotals` binds a probe in which each subquery with several empty sets is sampled.
A rewrite was rejected: the missing rows must exist before the subquery's window functions run.

## Failed attempts

None.

## Cost

One more binding for a statement that has such a subquery. A correlated one is refused even if it has input rows for every outer row.

## Tests

`CorrelatedGroupingTest.refusesARepeatedTotalRow` failed without the fix. `repeatsTheTotalRowWithoutACorrelation` is its control.

DuckDB 2.0.1 repairs this defect, so `RepeatedTotals` was [deleted](../cached-analysis.md#workarounds-that-expire).
