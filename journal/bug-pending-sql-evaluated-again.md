# A Java transaction reads rows of its own SQL, and commits other ones

- Ids: none
- Rank: 1
- Status: open
- Finder: an independent tester (a model), testing the operator's tools and the clients
- Known issue: In a Java transaction or with `pending`, SQL that uses `now()`, `uuid()` or `random()` runs again for each later query and for the commit, so the committed values differ from those that the queries returned; compute such values in the client.

## Symptom

A transaction inserted an order with `executeSql` and `uuid()`, read the id with `transaction.query`, and appended it to a table of order lines. It
committed, and the order had another id than its line. The same happened with `now()`. With a constant, the ids were equal.

## Cause

Nodes keep no state for a client's attempt. Each query sends all operations so far as `pending`, `QueryApi.sendPendingPage` executes them in a new
`Workspace`, and `CommitExecution` executes them once more. Each workspace reads the clock, and each execution draws new random values.

By the code, the same holds for a `where` with `now()`, for `LIMIT` without a total order, and for the import of a directory that grows. These were not run.

## Fix

The complete fix stages a pending statement's result once, under the client's attempt, and returns references that later queries and the commit reuse.

A smaller one takes `Workspace.setNow` from the attempt in both places, and refuses a pending query after a statement with a random function. It does not cover `LIMIT`.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`PendingSqlTest.commitsTheTimeThatItsQueryReturned` and `commitsTheUuidThatItsQueryReturned` are expected to fail. `commitsTheConstantThatItsQueryReturned` is their control.
