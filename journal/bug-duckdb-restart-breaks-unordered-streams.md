# A restart of DuckDB's process breaks streams that cannot be repeated

- Ids: N16
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: A statement that crashes or exhausts DuckDB, or times out inside one of its functions, ends another client's streaming DuckDB result with a retryable error if its rows or their order differ in a second execution, or after a second crash.

## Symptom

A result that has begun ends with `UNAVAILABLE` if it is volatile, or has no total order and its scan or its threads yield another order. A
slow reader in the isolated process makes other isolated statements wait.

## Cause

A stream [continues](bug-duckdb-restart-breaks-streams.md) only if its repetition starts with the same bytes. A scan yields files in the
order in which they arrive from the store.

## Fix

After a timeout, move new statements to a new process and let the old one drain. That keeps the cancelled statement on a core for as long as
the slowest reader takes. A crash needs a process for each long stream.

## Failed attempts

None.

## Cost

None.

## Tests

`NeighborIsolationTest.keepsAnUnrepeatableStreamWhileAnotherStatementEndsTheProcess` is expected to fail.
