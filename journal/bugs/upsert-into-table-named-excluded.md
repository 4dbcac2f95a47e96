# An upsert into a table named `excluded` drops its rows

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL over HTTP and storage

## Symptom

With key 1 in `d.excluded`, `INSERT OR IGNORE INTO d.excluded VALUES (1, 2), (2, 2)` committed without key 2, and
`INSERT OR REPLACE` of key 1 committed and kept the old value. Every SQL upsert into a table with a column `excluded` was refused.

## Cause

`InsertExecutor` joined the target with a struct named `excluded`. A table of that name took precedence, so the join
compared the target with itself. A column of that name made the struct ambiguous.

## Fix

Only `DO UPDATE` has text that can name the proposed row, so the other forms use a generated name. `DO UPDATE` refuses a
target that is visible as `excluded`. Beside a column of that name, the row is a relation instead of a struct.

## Failed attempts

None.

## Cost

`DO UPDATE` on a table with a column `excluded` must qualify the columns that it reads, as in PostgreSQL.

## Tests

`ExcludedNameTest`: 8 of its 9 cases failed without the fix. The reproduction holds.
