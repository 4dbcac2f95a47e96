# A system view or an index has no regclass name

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: On the PostgreSQL port, `to_regclass` of an index or a system view is NULL, a cast of its name fails, and the `regclass` of an index prints as its number.

## Symptom

`to_regclass('pg_tables')` and `to_regclass('orders_pkey')` are NULL, a cast of either name fails, and `indexrelid::regclass` prints a number. `to_regclass('123')` reads its argument as an OID.

## Cause

The macros of `pg_catalog.sql` know only tables, views and [system tables](bug-oid-alias-name-resolves-to-null.md).

## Fix

System views have no fixed OIDs in PostgreSQL, so they need assigned ones.
The names of indexes need the primary key of every table, which would make `to_regclass` read all table schemas.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.findsTheRegclassOfASystemViewAndAnIndex` is expected to fail.
