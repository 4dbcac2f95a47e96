# A PostgreSQL retry read values that were never committed

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

The retry of a committed transaction inserted `gen_random_uuid()` and selected it. It got a value that is in no version, and its `COMMIT` succeeded.
`now()` and `lockstep.snapshot_reads` had the same effect. Commit `989b95bc` did not have the bug.

## Cause

A retry executes its writes again on the version before the commit, so that its queries see what the first run saw. A volatile write then gives other rows.

## Fix

The workspace records the tables whose writes used a volatile value, also through a view or another such table. A retry's query of one of them
reads the committed version. With a system function it fails with `22L01`.

A second tester found two gaps: `statement_timestamp()` was a literal, and so not volatile (now a case of the first test below), and
[later statements of the first run](postgres-retry-fails-after-later-ddl.md).

## Failed attempts

None.

## Cost

Such a query also sees the transaction's later writes. A retry that computes a write from it can get `22L01` instead of a replay.

## Tests

`RetryTest.readsTheCommittedValueOfAVolatileWrite` and `readsTheCommittedValueOfAWriteFromASnapshotRead` failed without the fix. The reproduction holds.

This fix [counted rolled-back writes](postgres-retry-counts-undone-volatile-write.md), and its query [sees later writes](postgres-retry-sees-writes-after-random-value.md). A retry now [reuses `now()`](postgres-retry-sees-later-writes.md).
