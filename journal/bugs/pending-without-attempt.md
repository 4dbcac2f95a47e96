# A `pending` without `attempt` shows other values than its commit writes

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

A query showed the random id of a pending INSERT. The same commit request, under the same key, wrote another id.

## Cause

`PendingResults` stores a result under the attempt's prefix. Without an attempt, nothing links the query to the commit. By the code, the same holds for an attempt without a numeric `base_version`.

## Fix

`CommitRequest.checkPreview` refuses such a `pending` if it has a SQL statement, or a `where` with a subquery or a volatile function. Rows, imports, restores and other conditions are still accepted.

## Failed attempts

None.

## Cost

A preview of any SQL statement needs an attempt, also if it is never committed. The manual never described one without it, and the Java client is not affected.

## Tests

`PendingWithoutAttemptTest.refusesAStatement` and `refusesAConditionThatCanMatchOtherRowsAtTheCommit` failed without the fix. `appliesAConditionOnTheRowAlone` is their control.
