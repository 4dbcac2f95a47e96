# A table from CREATE TABLE AS rounds later writes

- Ids: postgres-6
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

A computed numeric that came through a subquery, a CTE, VALUES or a view got a fixed scale, and 0.25 was later stored as 0.3.

## Cause

Any output whose SQL started with a quote counted as a column with a declared precision.

## Fix

An expression records whether it comes unchanged from a table's column or from a cast with a precision, and references and aliases carry that along.
A view's columns never count, since a view does not record it. Other columns refuse a value with more decimals, with `22003`.

## Failed attempts

None.

## Cost

A copy of a declared column through a view, or through `USING`, refuses a write that PostgreSQL would round. Existing tables keep their types.

## Tests

Four of the five cases of `DialectTest.refusesToRoundAWriteToAComputedColumn` failed without the fix. `keepsADeclaredPrecisionThroughSubqueries` guards the opposite case. The reproduction holds.

A tester found that the merged column of USING still rounded: see `postgres-merged-column.md`.
