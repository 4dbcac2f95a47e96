# A plain DROP on the PostgreSQL port breaks a view

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing `1439f83f`

## Symptom

`DROP TABLE`, `DROP VIEW` and `DROP COLUMN` succeeded under a view that reads the object. PostgreSQL refuses them with `2BP01`, so a script that relied on that lost the table.

## Cause

Only `CASCADE` and `RESTRICT` looked for views.

## Fix

All three, and `ALTER COLUMN TYPE`, look for views other than those that the statement drops. Each view that has the name as an identifier is bound, so that an alias is no dependency.

## Failed attempts

Counting every identifier refused the drop of an unused column, which a view selects as `NULL AS name`.

## Cost

A column still counts as used if the view reads its table and names a column of another table alike. A view that the token cannot read does not count.

## Tests

`DropBehaviorTest`.
