# A restart of DuckDB's process broke the stream of a partly cached table

- Ids: N16
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

A result without `ORDER BY`, such as an export, ended with `UNAVAILABLE` when another statement ended the process.

## Cause

A stream [continues](duckdb-restart-breaks-streams.md) only if its repetition starts with the same bytes. A scan yields cached files ahead of those that it fetches, and the first execution had filled the cache.

## Fix

Each pass that DuckDB makes over a scan records its segments in a `ReadOrder`. The repetition of a result reads those in the same order, and then the others.
Random values and the order of parallel operators [need a spool](duckdb-restart-breaks-unordered-streams.md).

## Failed attempts

None.

## Cost

About 80 bytes of heap for each segment of a pass, outside the budget. A repetition reads the recorded segments one at a time, without read-ahead. Speed was not measured.

## Tests

`StreamingResultTest.continuesAnUnorderedScanAfterARestart` and `RandomScanTest.repeatsTheOrderOfAColdPass` failed without the fix.
`LazyScanTest.repeatsAPassThatEndedWithinADividedRowGroup` checks that no row is lost or repeated.
