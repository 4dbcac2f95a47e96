# A restart of DuckDB's process breaks the streams of other clients

- Ids: N16
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: A statement that crashes or exhausts DuckDB, or times out inside one of its functions, ends the streaming DuckDB results of other clients on that node with a retryable error.

## Symptom

A result that has begun ends with `UNAVAILABLE` when another statement crashes the shared process, exhausts it, or cannot be interrupted. A
slow reader in the isolated process makes other isolated statements wait.

## Cause

All queries share one process, rows that were sent cannot be repeated, and there is one isolated process. `bug-duckdb-blames-neighbors.md`
keeps a culprit from doing it twice in a row.

## Fix

Move new statements to a new process and let the old one drain before it is ended. A crash needs a process for each long stream.

## Failed attempts

None.

## Cost

None.

## Tests

`NeighborIsolationTest.keepsAStreamWhileAnotherStatementEndsTheProcess` is expected to fail.
