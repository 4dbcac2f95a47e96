# A subquery as the key of a RANGE fails with an internal error

- Ids: none
- Rank: 3
- Status: fixed
- Found by: an independent tester (a model), testing SQL on both ports

## Symptom

`OVER (ORDER BY (SELECT id) RANGE 1 PRECEDING)` and `max(ARRAY[(SELECT n), (SELECT id)])` failed with `XX000`.

## Cause

DuckDB's binder copies these operands, and cannot copy a subquery.

## Fix

`ErrorTranslator` turns that error into a refusal that names a workaround.

## Tests

`CorrelatedSubqueryTest.refusesASubqueryAsTheKeyOfARange`.
