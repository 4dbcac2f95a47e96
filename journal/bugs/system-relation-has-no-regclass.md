# A system relation or an index has no regclass name

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port
- Known issue: On the PostgreSQL port, the name of an index, of a system relation other than `pg_class`, or of a type with a modifier, `[]` or a spelling such as `int` can cast to a NULL `regclass` or `regtype`, as does a name that does not exist, and the `regclass` of an index prints as its number.

## Symptom

`to_regclass('pg_type')` and `'numeric(10,2)'::regtype` are NULL. So is `'missing'::regclass`, which is an error in PostgreSQL.
`indexrelid::regclass` prints a number. `989b95bc` returns NULL for all of them.

## Cause

The macros of `pg_catalog.sql` know only tables, views, `pg_class` and the exact names of `pg_type`.

## Fix

They need the OIDs of all system relations, including those that the catalog lacks: psql casts such names, so an error would break `\d`.
The names of indexes need the primary key of every table, which would make `to_regclass` read all table schemas.

## Failed attempts

The macros got PostgreSQL 15's system tables and type spellings, and a cast called `error()` for an unknown name. That was undone:
SQLAlchemy's reflection, which casts to `regclass` in the `ON` of a `LEFT JOIN`, failed inside DuckDB. Which part caused that is unknown.

## Cost

None.

## Tests

`KnownDifferenceTest.findsTheRegclassOfASystemViewAndAnIndex`, `OidAliasTest.resolvesNamesAsPostgresqlDoes` and `refusesTheCastOfAMissingName` are expected to fail.
