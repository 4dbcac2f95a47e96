# A restart of DuckDB's process breaks a long stream that shares it

- Ids: N16
- Rank: 3
- Status: open
- Finder: the author of the fix for shorter streams (a model)
- Known issue: An unordered or random DuckDB result that takes over 10 s to compute, or exceeds the spool, can end with a retryable error if a statement that was running when it began crashes DuckDB, or if any does while two older such results are open.

## Symptom

The result ends with `UNAVAILABLE` after its first rows.

## Cause

[A spool or a retired process](duckdb-restart-breaks-unordered-streams.md) protects a result that cannot be repeated. A retired process keeps the statements that it had, and at most two processes are retired at once.

## Fix

None. Waiting for the other statements would delay the first row by up to their timeout, and more processes do not fit in `query-memory` plus 768 MiB.

## Failed attempts

None.

## Cost

None.

## Tests

`NeighborIsolationTest.keepsAnEndlessUnrepeatableStreamWhoseOwnProcessEnds` is expected to fail.
