# A copied field of a struct is rounded if another field is computed

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: Over HTTP, DML rounds a value that it copies through a struct with a computed field, instead of refusing it if it does not fit its column.

## Symptom

`INSERT INTO t (n) SELECT p.x FROM (SELECT {'x': v, 'y': id + 1} AS p FROM s)` rounds a `v` of 7.5 for an integer column. Without `y`, it gets `INVALID_DATA`.

## Cause

`ColumnTracer` keeps one flag for each column, so one computed field marks the whole struct.

## Fix

`ColumnTracer.Output` needs a flag for each field, kept through stars, unions and nested structs.

## Failed attempts

None.

## Cost

None.

## Tests

`CopiedValueTest.refusesACopiedFieldBesideAComputedField` is an expected failure.
