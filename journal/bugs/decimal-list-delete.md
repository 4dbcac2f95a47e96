# DELETE and SELECT disagree on a list of decimals

- Ids: N12
- Rank: 2
- Status: fixed
- Finder: an earlier developer (a model), who listed it as a known bug; an independent tester reproduced it

## Symptom

On a `DECIMAL(38,2)` column, `v IN [0.001, 7]` selected the row with 0.00, and DELETE left it.

## Cause

DuckDB rounds the list to a common type of at most 38 digits. The stored predicate compared exactly.

## Fix

A list condition is not stored if the column or an element is a decimal, so it runs as a query. `IN (...)` is unchanged.

## Failed attempts

None.

## Cost

Such a delete reads the table. Not measured.

## Tests

`ConditionMeaningTest.deletesTheRowsThatAListOfDecimalsSelects` failed without the fix. `known_decimal_list_matches_zero.py` holds.
