# A correlated subquery beside the aggregate of another one fails

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a developer (a model), generating correlated ROLLUP queries

## Symptom

`FROM c, LATERAL (SELECT (SELECT count(*) FROM c c2 WHERE c2.id < c.id), count(*) FROM o WHERE customer = c.id)` fails. So did 10 of 450 generated statements with ROLLUP or CUBE, all of this form.

## Cause

Plain DuckDB 2.0.0.1 fails with "Failed to bind column reference", with and without its optimizer. Of about 25 aggregates tried, only those that are 0 without input rows cause it: `count`, `approx_count_distinct`, `regr_count` and `entropy`.

## Fix

If a subquery selects one of these and a further subquery, the binder lets DuckDB plan the statement. Only if that fails with an internal error, `CorrelatedCounts` replaces them with a `sum` or a `list` inside `coalesce`.
Such a statement runs in DuckDB.

## Failed attempts

Repeating the statement with `delim_join_as_cte = false` worked in plain DuckDB, but failed in the same way with the nodes' optimizer passes.

## Cost

One more binding for a statement of that form, and a logged internal error for each that needs the rewrite. There, a distinct count keeps its values in a list, which cannot spill. A statement of over 256 KiB and `count(COLUMNS(...))` are not rewritten.

## Tests

`CorrelatedGroupingTest.selectsASubqueryBesideTheTotal` failed without the fix, as did the eight cases that `matchesTheUncorrelatedQueriesBesideANestedSubquery` then had. It compares with one uncorrelated query for each outer row.

DuckDB 2.0.1 repairs this defect, so `CorrelatedCounts` was [deleted](../cached-analysis.md#workarounds-that-expire).
