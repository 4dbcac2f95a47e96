# A transaction whose attempt was discarded reports its deleted files as corruption

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

A PostgreSQL transaction inserted a million rows, and its node was frozen for 14 s. After the next orphan scan, a `SELECT` of the
table in that transaction got `XX001`, "object data/... does not exist" (2 of 2 runs). `COMMIT` gets the retryable `58000`.

## Cause

Recovery discarded the attempt, so cleanup rightly deleted its staged files. The node learns of that only when it submits.
`SnapshotResolver.translateFailure` explains a missing object only by an expired version.

## Fix

After `DATA_CORRUPTED` under an open attempt, `Committer.translateFailure` asks the sequencer whether the attempt still exists, and reports
`UNAVAILABLE` otherwise. That covers the statements of a transaction, the operations of a commit request and the exact conflict check.
A query with `pending` gets `ATTEMPT_DISCARDED`, as if it had started later.

## Failed attempts

None.

## Cost

One request on an error path. While no sequencer answers, real corruption under an attempt is reported as `UNAVAILABLE`.

## Tests

`DiscardedAttemptTest.transactionReportsRetryableErrorAfterCleanupOfItsFiles` failed without the fix. `commitRequestReportsRetryableErrorAfterCleanupOfItsFiles`
covers requests, and `reportsLostFileOfOpenAttemptAsCorruption` a real loss. The conflict check and `pending` have no test.
