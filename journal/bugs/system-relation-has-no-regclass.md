# A system relation or an index has no regclass name

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

`to_regclass('pg_type')` and `'numeric(10,2)'::regtype` are NULL. So is `'missing'::regclass`, which is an error in PostgreSQL.
`indexrelid::regclass` prints a number. `989b95bc` returns NULL for all of them.

## Cause

The macros of `pg_catalog.sql` know only tables, views, `pg_class` and the exact names of `pg_type`.

## Fix

The catalog has the 330 relations and 107 types of a new PostgreSQL 15 database, and the index of each primary key. It normalizes a type's spelling.
The translator resolves a constant name at once, so the statement has a plain number, and an unknown name fails even if no row evaluates it.
A computed name fails when it is evaluated. The `regtype` of a row type is refused.

## Failed attempts

The macros got PostgreSQL 15's system tables and type spellings, and a cast called `error()` for an unknown name. That was undone:
SQLAlchemy's reflection, which casts to `regclass` in the `ON` of a `LEFT JOIN`, failed inside DuckDB. Which part caused that is unknown.

## Cost

One more DuckDB query for each constant, and a lookup reads the schemas of all readable tables, as `pg_class` does. Not measured.

## Tests

`OidAliasTest.findsASystemViewAndAnIndex`, `resolvesNamesAsPostgresqlDoes` and `refusesTheCastOfAMissingName` failed without the fix. `bin/test-tools` covers SQLAlchemy.
