# `DROP ... IF EXISTS` removed an object whose name differs in letter case

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`DROP TABLE IF EXISTS users` dropped `"Users"`, which PostgreSQL keeps. The same held for columns, and `IF NOT
EXISTS` created nothing.

## Cause

The engine compares names without case, and the translator passed them on.

## Fix

`IF EXISTS`, `IF NOT EXISTS` and `OR REPLACE` refuse a dataset, table, view or column that matches only
without case. The error has the stored name. Without these clauses PostgreSQL reports an error, and the port
still finds the object.

## Failed attempts

None.

## Cost

Such DDL must quote a name that was created with capitals over HTTP. It also looks the name up before it
commits; not measured.

## Tests

`RefusedStatementTest.refusesAndChangesNothing` failed without the fix. `appliesConditionalDdlToTheExactName`
checks ordinary use.
