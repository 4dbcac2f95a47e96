# A reader that never stopped blocked the erasure of all datasets

- Status: fixed
- Ids: N22a, K40, known-8
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

While a token kept reading an old version, or kept a transaction open, the files of dropped tables stayed in the store, also those that it could not read.

## Cause

A read retains a version of the whole warehouse, and each read counted as a use that allowed the next one.

## Fix

"Each read keeps its version for everyone" and "a reader cannot keep other datasets" contradict each other, so one had to get a bound.
The fix bounds what a limited token can start, and changes nothing in what cleanup may delete: every granted read, pin and lease holds as before.

| Way to keep a version | Bound for a limited token |
|---|---|
| Queries, descriptions, positions, diffs, Iceberg requests, restores, clones, lookups of a key | `SnapshotResolver` admits them only for [a recently used version](../pins-of-limited-tokens.md), and they no longer count as uses. Neither do lease renewals or conflict checks. |
| A `base_version`, or a transaction that may write | The same, for the base and all later versions |
| An open PostgreSQL transaction | The session ends after 24 periods. |
| A client's attempt | The sequencer refuses its renewal after 24 periods, by its monotonic clock. |
| A running request, such as a slow `COPY` | It is stopped after a day, the greatest timeout. |

Work in progress has the longer bound because a statement may run for a day anyway, so a shorter one would only break long jobs.
The bounds can follow each other: an attempt, reads of its base, a transaction and its last statement add up to about 80 hours by default.

Reads are admitted for one period longer than pins, so that the last pin is of use. That period's versions are a new field of the retention record.
A node of 0.3.0 drops the field, and its absence admits every retained version. Such a node also enforces no bound, so a mixed cluster only keeps more.

## Failed attempts

Retention by dataset was built and reverted. A version that only limited tokens kept became partial, and cleanup deleted the data objects of its other datasets.
The reproduction held, and these cases failed:

| Case | Result |
|---|---|
| A node of 989b95bc writes the retention record | It drops the unknown fields. The reader's objects were deleted, although it renewed its pin every second. |
| Such a node joins after a version became partial | It accepted an admin's pin, and gave `DATA_CORRUPTED` for the query. |
| The dropped table has one row | The row stayed in a metadata pack that the partial version needs. |
| The reader keeps a transaction open | The file stayed. |

## Cost

A limited token that reads one version for over five periods needs a tag. A failover of the sequencer restarts the age of an attempt.
A limited token's read of a version that was superseded before the current period lists that version's datasets.

## Tests

`SharedNamesTest.expiresATableWhileOnlyAnUnrelatedTokenReadsItsVersion` and `refusesToRenewTheOldAttemptOfALimitedToken`, `TransactionTimeoutTest`, `RunningStatementTest` and `LimitedPinTest`.
`LimitedReaderTest` simulates faults and the writes of 0.3.0, and checks every deletion.
