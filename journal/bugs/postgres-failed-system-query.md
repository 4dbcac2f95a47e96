# A failed query that calls a system function is not recorded as a read

- Ids: postgres-13
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

After a savepoint, a client acted on the data error of such a query, and committed although the table had changed.

## Cause

Its scans were recorded only after success.

## Fix

After such a failure, the commit depends on all rows of the tables that the transaction has looked up.

## Failed attempts

None.

## Cost

Such a transaction can conflict with changes to rows that it did not read.

## Tests

The third case of `SavepointTest.validatesReadThatAnErrorRevealed` failed without the fix. The reproduction holds.
