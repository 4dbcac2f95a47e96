# A restart of DuckDB's process broke streams that cannot be repeated

- Ids: N16
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

A result that has begun ends with `UNAVAILABLE` if it is volatile, or has no total order and its threads, or two passes over the same columns of one scan, yield another order. A
slow reader in the isolated process makes other isolated statements wait.

## Cause

A stream [continues](duckdb-restart-breaks-streams.md) only if its repetition starts with the same bytes. The [order of a scan](duckdb-restart-reorders-scan.md) is repeated, but not random values or the scheduling of DuckDB's threads.
A tester of that fix (a model) found that this includes a plain scan of over 2 million rows with deleted rows, which a parallel anti join removes. Five such exports in a row failed on a real node.

## Fix

Only a statement without volatile values streams at once, if it is serial and has no equal scans, or is a plain parallel scan. `RemoteSession` first copies any other result of several parts to a
`ResultSpool`, an unlinked file with a checksum per part. It does the same for a result that is resumed or isolated. No row has left by then, so a crash
restarts the statement like any other. Afterwards DuckDB holds nothing for it, however slow the reader is.

A result that is not complete after 2 s retires its process: a new process takes all later statements, and the stream starts once the earlier ones have ended,
or after 10 s. So a client that stops early does not wait for a whole table. A stream that lacks the memory of other statements is now resumed too.

[One case remains](duckdb-restart-breaks-long-streams.md).

## Failed attempts

Each of these was rejected without a trial:

- Letting the old process drain after a timeout keeps the cancelled statement on a core, and does not help after a crash.
- A process for every stream takes about 100 MiB and 1.1 s.
- Running every scan with deleted rows on one thread would slow all selective queries of large keyed tables.
- A spool without a time limit would read a whole table before the first row.

## Cost

Such a result's first row waits for the spool, and sending no longer overlaps computing; see [streamed-results.md](../streamed-results.md).
All spools of a node take at most twice `query-memory` of disk.

## Tests

`NeighborIsolationTest.keepsAnUnrepeatableStreamWhileAnotherStatementEndsTheProcess` failed without the fix. `keepsAnEndlessUnrepeatableStreamWhileAnotherStatementEndsTheProcess`,
`continuesRowsWithoutAGapAfterEachCrash` and `ParallelScanRestartTest` cover retirement, a second crash and parallel order.
