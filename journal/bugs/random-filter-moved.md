# A filter with `random()` keeps all rows or none

- Ids: none
- Rank: 1
- Status: fixed
- Finder: a developer (a model), checking the optimizer passes that remain

## Symptom

`WHERE random() < (SELECT 0.3)` returned all rows or none. `SELECT * FROM (SELECT DISTINCT ...) WHERE random() < 0.5` returned nearly all, as did the same filter on a UNION.

## Cause

DuckDB's `filter_pushdown` moves a volatile filter onto the one row of a subquery, below DISTINCT and set operations, and onto one side of a join.

## Fix

A statement with a random function in an ON condition, also in a view, runs without the optimizer, on a connection of its own.
For other conditions that made joins quadratic, so they are rewritten instead: see [joins-compare-all-pairs.md](joins-compare-all-pairs.md).

## Failed attempts

None.

## Cost

Such a statement has no top-N and no join order, and a comma join in it is a cross product. Not measured.

## Tests

`DuckDbDefectsTest.evaluatesARandomFilterForEachRowOfItsInput` failed without the fix, in all three cases.
