# TABLESAMPLE takes its percentage for a row count

- Ids: postgres-9
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`TABLESAMPLE SYSTEM (100)` returned 100 rows.

## Cause

The clause was copied, and DuckDB reads a bare number as rows.

## Fix

`SampleParser` translates `SYSTEM` and `BERNOULLI` to a percentage of rows. It refuses `REPEATABLE`, since a parallel scan has no fixed order.

## Failed attempts

None.

## Cost

A sample reads all rows of its table. Not measured.

## Tests

`ValueSemanticsTest.samplesAPercentage` failed without the fix. `coercions.sql` has cases. The reproduction holds.
