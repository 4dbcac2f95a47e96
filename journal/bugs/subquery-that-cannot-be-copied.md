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

The tester also saw DuckDB crash on many `(SELECT column)` operands. That did not repeat: plain DuckDB binds 20 of them in under a second and 60 in 20 s on a loaded machine, and 100 reach the statement's timeout.

## Tests

`CorrelatedSubqueryTest.refusesASubqueryAsTheKeyOfARange`.

**Cost.** Not measured.
