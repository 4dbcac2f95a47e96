# A restart of DuckDB's process broke the streams of other clients

- Ids: N16
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

A result that had begun ended with `UNAVAILABLE` when another statement crashed the shared process, exhausted it, or could not be interrupted.

## Cause

All queries share one process, and a statement that had sent rows was never repeated.

## Fix

`ResultPrefix` keeps the length and a 64-bit checksum of each part that was sent. After a restart the statement runs again, its first bytes
are compared and dropped, and the reader continues with the rest. The reader so gets exactly the result of the second execution. The
repetition uses the shared process, because a slow reader would block the isolated one. The statement may itself be the cause, so it is
repeated after only one crash.

A result that starts differently the second time [needs a spool](duckdb-restart-breaks-unordered-streams.md).

## Failed attempts

None.

## Cost

Two CRCs over each streamed byte; speed was not measured. A statement that crashes DuckDB after its first rows does so twice.

## Tests

`NeighborIsolationTest.keepsAStreamWhileAnotherStatementEndsTheProcess` failed without the fix. `continuesRowsWithoutAGapAfterACrash` and
`continuesAnArrowStreamAfterACrash` check every value.
