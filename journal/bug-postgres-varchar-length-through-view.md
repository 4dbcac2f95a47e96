# CREATE TABLE AS drops the length of a varchar that comes through a view or a UNION

- Ids: N7
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known bugs
- Known issue: On the PostgreSQL port, `CREATE TABLE AS` drops the limit of a `varchar(n)` that it reads through a view or a `UNION`, so the new column accepts longer values.

## Symptom

The new column accepts a value that PostgreSQL refuses, and keeps trailing spaces that PostgreSQL removes.

## Cause

A view records no lengths, and a value that is merged from several, as by `UNION`, `USING` or `COALESCE`, loses its length.

## Fix

A view must store the lengths of its columns, and a merged value must keep a length that all its inputs have.

## Failed attempts

None.

## Cost

None.

## Tests

`ValueSemanticsTest.copiesTheLengthOfAVarcharThroughAView` is expected to fail.
