# A transaction that had seen a missing column committed after the column was added

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), comparing concurrent DDL and DML with a serial run

## Symptom

In a PostgreSQL transaction, a statement failed with `42703` and was rolled back to a savepoint. Another commit added that column, and the transaction still committed after it.
In the order of the versions, the statement would have succeeded.

## Cause

After a failed statement, `ReadTracker.widenReads` covered the rows of each table that was looked up, but not its schema. A row read permits an added column.

## Fix

It records the schemas too.

## Failed attempts

None.

## Cost

After a failed statement or a rolled-back write, any alteration of a table that the transaction has looked up is a conflict, as any change of its rows already was.

## Tests

One of the two cases of `SavepointTest.validatesMissingColumnThatAnErrorRevealed` failed without the fix.
