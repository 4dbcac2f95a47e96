# A Java transaction reads rows of its own SQL, and commits other ones

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

A transaction inserted an order with `executeSql` and `uuid()`, read the id with `transaction.query`, and appended it to a table of order lines. It
committed, and the order had another id than its line. The same happened with `now()`. With a constant, the ids were equal.

## Cause

Nodes keep no state for a client's attempt. Each query sends all operations so far as `pending`, `QueryApi.sendPendingPage` executes them in a new
`Workspace`, and `CommitExecution` executes them once more. Each workspace reads the clock, and each execution draws new random values.

By the code, the same holds for a `where` with `now()`, for `LIMIT` without a total order, and for the import of a directory that grows. These were not run.

## Fix

`PendingResults` evaluates a statement, `where`, import or restore of a client's attempt once. The first query that sees it stages its files under the attempt's prefix, and stores
its changes, its reads and the value of `now()` beside them, under a hash of the base version and the operations so far. Later queries and the commit apply that result.
The object is created only if absent, so of two concurrent queries one is resent. The protocol is unchanged, so released clients have the fix too.

A `pending` without `attempt` or without a numeric base belongs to no transaction, and is still evaluated for each request. That [stays open](pending-without-attempt.md).

## Failed attempts

None.

## Cost

A query of pending operations makes one LIST, and one PUT or GET for each such operation, in place of executing it again. A client's commit with such an operation makes one more LIST.
The small files of a queried statement are separate objects. The first form of this fix caused [false conflicts](queried-condition-conflicts-falsely.md). Speed was not measured.

## Tests

`PendingSqlTest`: the tests of the time, the UUID and the sample failed without the fix. `conflictsWithAChangeToWhatAQueriedStatementRead` covers the stored reads. The reproduction holds.
