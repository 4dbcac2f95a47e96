# DROP TABLE with CASCADE is refused even if no view depends on the table

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`DROP TABLE IF EXISTS x CASCADE`, which migration tools send, fails on the PostgreSQL port, as in `989b95bc`. So do `DROP VIEW` and `RESTRICT`.

## Cause

The engine has no `CASCADE`, because it binds views when they are read.

## Fix

If no other readable view names the relation, the port sends a plain `DROP`. Otherwise it refuses the statement.

## Failed attempts

None.

## Cost

The statement searches the views, as a rename does. Not measured.

## Tests

All 4 cases of `DropBehaviorTest` failed without the fix.
