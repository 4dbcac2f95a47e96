# One computed column turned off the check of all copied ones

- Ids: N6
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known limits of assignment

## Symptom
An INSERT from a subquery with `row_number()`, or with `WHERE id > (SELECT max(id) ...)`, stored 7.5 as 8 and dropped times of day.

## Cause
`ValueOrigins` kept one flag for the statement, and resolved no name.

## Fix
`ColumnTracer` follows names and positions through subqueries, CTEs, column lists, set operations and stars. A column is computed only if its
source item is. A name that it cannot trace counts as copied, so a mistake gives a refusal and not another value.

## Failed attempts
None.

## Cost
Statements that relied on the rounding of a copied column now get `INVALID_DATA`.
So does a computed column that is selected by name from a union with a table's `*`, or renamed by a column list after `*`, `COLUMNS` or a pivot.
A tester found such refusals behind `UNPIVOT`, `COLUMNS`, struct fields and generated names too. These and `PIVOT` are now traced.
A second tester found that a computed `COLUMNS(...)` then made every name count as computed, so a table's column beside it was rounded. Beside a table, such names now count as copied (`refusesACopiedColumnBesideComputedColumnsOfUnknownNames` failed before).

## Tests
`CopiedValueTest.refusesACopiedColumnBesideAComputedOne` failed without the fix; `roundsTheSameColumnIfItIsComputed` and `roundsAComputedColumnWithAGeneratedName` check the other direction. The reproduction holds.
