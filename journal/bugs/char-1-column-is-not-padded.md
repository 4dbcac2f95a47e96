# A `char(1)` column was accepted, but compared as text

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

A blank and an empty string were different values, so `DELETE ... WHERE flag <> ''` removed more rows than in
PostgreSQL.

## Cause

`TypeName` accepts the length 1 for casts of constants, and DDL took it for `varchar(1)`. It took `name` and
`oid` for text and bigint.

## Fix

DDL refuses these three types, as the manual says of `character(n)`.

## Failed attempts

None.

## Cost

A script with such a column must write `varchar(1)`. Existing columns stay `varchar(1)`.

## Tests

`RefusedStatementTest.refusesAndChangesNothing` failed without the fix.
