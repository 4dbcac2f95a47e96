# A restart of DuckDB's process breaks a long stream that shares it

- Status: open
- Ids: N16, K52
- Rank: 3
- Found by: the author of the fix for shorter streams (a model)

## Symptom

The result ends with `UNAVAILABLE` after its first rows. It must be unordered or random, and take over 10 s to compute or exceed the spool.
The crash must come from a statement that was running when it began, or from any while two older such results are open.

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
