# A copied column is rounded if it is named like an element of a PIVOT

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: Over HTTP, DML rounds a column that it copies through a PIVOT, instead of refusing it, if its name is an element of the IN list or starts with one and an underscore.

## Symptom

`INSERT INTO t (n) SELECT a_price FROM p PIVOT (count(*) FOR k IN ('a'))` rounds an `a_price` of 7.5 for an integer column, instead of getting `INVALID_DATA`.

## Cause

`PivotColumns` takes each element's name, with any suffix after an underscore, for an aggregate's column. It does not know the columns of a stored table.

## Fix

It needs the exact names that DuckDB generates, from all IN lists and aggregates, and the source's columns, with which they can collide.

## Failed attempts

None.

## Cost

None.

## Tests

`CopiedValueTest.refusesACopiedColumnNamedLikeAPivotElement` is an expected failure.
