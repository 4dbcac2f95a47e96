# A restart of DuckDB's process breaks streams that cannot be repeated

- Ids: N16
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: A statement that crashes or exhausts DuckDB, or times out inside one of its functions, ends another client's streaming DuckDB result with a retryable error if it has random values, or is a large join, an aggregation or a scan of over 2 million rows with pending deletes or upserts, without a total `ORDER BY`, or after a second crash.

## Symptom

A result that has begun ends with `UNAVAILABLE` if it is volatile, or has no total order and its threads, or two passes over the same columns of one scan, yield another order. A
slow reader in the isolated process makes other isolated statements wait.

## Cause

A stream [continues](duckdb-restart-breaks-streams.md) only if its repetition starts with the same bytes. The [order of a scan](duckdb-restart-reorders-scan.md) is repeated, but not random values or the scheduling of DuckDB's threads.
A tester of that fix (a model) found that this includes a plain scan of over 2 million rows with deleted rows, which a parallel anti join removes. Five such exports in a row failed on a real node.

## Fix

Each of these was rejected without a trial, because it costs more than a retryable error:

- Letting the old process drain after a timeout keeps the cancelled statement on a core for as long as the slowest reader takes, and does not help after a crash.
- A process for each long stream takes about 100 MiB and its own share of the query memory.
- Running every scan with deleted rows on one thread would slow all selective queries of large keyed tables.
- Storing the rest of a result on disk would read a whole table for a client that stops early.

## Failed attempts

None.

## Cost

None.

## Tests

`NeighborIsolationTest.keepsAnUnrepeatableStreamWhileAnotherStatementEndsTheProcess` is expected to fail. `ParallelScanRestartTest` aborts when it shows the bug.
