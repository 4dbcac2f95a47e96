# CREATE TABLE AS drops the length of a varchar that comes through a view or a UNION

- Ids: N7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

The new column accepts a value that PostgreSQL refuses, and keeps trailing spaces that PostgreSQL removes.

## Cause

A view recorded no lengths, and a value that was merged from several, as by `UNION`, `USING` or `COALESCE`, lost its length.

## Fix

A view stores the lengths of its columns. A value that is merged from several keeps a length that all of them have.

## Failed attempts

None.

## Cost

An optional field in a view and in its change. A view of an earlier release has no lengths until it is created again.

## Tests

`ValueSemanticsTest.copiesTheLengthOfAVarcharThroughAView` failed without the fix. `cases/coercions.sql` compares 14 forms with PostgreSQL.
