# CREATE TABLE AS drops the length of a varchar

- Ids: N7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

A copy of a `varchar(3)` column accepted longer values, and kept their trailing spaces.

## Cause

The new columns came from DuckDB's result types, which have no length.

## Fix

An expression carries the length of the table column or the cast that it comes from, and the translation passes it in the clause `POSTGRESQL LENGTHS`.
The rest is in postgres-varchar-length-through-view.md.

## Failed attempts

None.

## Cost

Existing tables stay without a length.

## Tests

`ValueSemanticsTest.copiesTheLengthOfAVarcharColumn` failed without the fix. `coercions.sql` has a case. That case of the reproduction holds.
