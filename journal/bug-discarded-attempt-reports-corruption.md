# A transaction whose attempt was discarded reports its deleted files as corruption

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the core under faults
- Known issue: If a node is paused or cut off for more than 10 s during a transaction with large writes, a later read of those writes can fail with `DATA_CORRUPTED` (`XX001`) instead of a retryable error; nothing is applied, and the transaction can run again.

## Symptom

A PostgreSQL transaction inserted a million rows, and its node was frozen for 14 s. After the next orphan scan, a `SELECT` of the
table in that transaction got `XX001`, "object data/... does not exist" (2 of 2 runs). `COMMIT` gets the retryable `58000`.

## Cause

Recovery discarded the attempt, so cleanup rightly deleted its staged files. The node learns of that only when it submits.
`SnapshotResolver.translateFailure` explains a missing object only by an expired version.

## Fix

After `DATA_CORRUPTED` under an attempt that the node has not closed, ask the sequencer whether it is still open, and report
`UNAVAILABLE` otherwise. `TransactionBlock`, `CommitExecution` and queries with `pending` each need that.

## Failed attempts

None.

## Cost

The fix would add one request to an error path.

## Tests

`DiscardedAttemptTest.transactionReportsRetryableErrorAfterCleanupOfItsFiles` is expected to fail.
