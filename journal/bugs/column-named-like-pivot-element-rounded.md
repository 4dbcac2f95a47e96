# A copied column is rounded if it is named like an element of a PIVOT

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`INSERT INTO t (n) SELECT a_price FROM p PIVOT (count(*) FOR k IN ('a'))` rounds an `a_price` of 7.5 for an integer column, instead of getting `INVALID_DATA`.

## Cause

`PivotColumns` took each element's name, with any suffix after an underscore, for an aggregate's column. It did not know the columns of a stored table.

## Fix

`SourceDescriber` lets DuckDB bind the PIVOT and its source. Only the columns that the source lacks are aggregates. If either does not bind by itself, none is, so the values must fit exactly.

## Failed attempts

None.

## Cost

DML with a PIVOT binds two more queries for each; not measured. The aggregate of a lateral PIVOT, of one that follows a join's condition, or of one named like a column of its source is refused if it does not fit.

## Tests

All 6 cases of `CopiedValueTest.refusesACopiedColumnNamedLikeAPivotElement` failed without the fix. `roundsAComputedColumnWithAGeneratedName` checks the other direction.
