# `ARRAY(SELECT ... ORDER BY name)` sorted by the input column of that name

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`ARRAY(SELECT -k AS k FROM t ORDER BY k)` was in descending order.

## Cause

DuckDB binds these sort keys as items of the select list, where a name means the input.

## Fix

Within `ARRAY`, a key that names an output becomes its position.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The cases under "Sort keys" in `testing/postgresql/cases/rewrites.sql` differed from PostgreSQL 15 without the
fix. The tester's statements now give PostgreSQL's results.
