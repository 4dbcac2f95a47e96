# `coalesce(smallint_column, 0) * 1000` overflowed

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

The product failed with `22003`, and `CREATE TABLE AS` made a `smallint` column.

## Cause

DuckDB narrows an integer literal to the type of the value beside it.

## Fix

`Coercions.coerceValue` casts a smallint to the common integer type.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The cases under "A smallint beside" in `testing/postgresql/cases/rewrites.sql` differed from PostgreSQL 15
without the fix. The tester's statements now give PostgreSQL's results.
