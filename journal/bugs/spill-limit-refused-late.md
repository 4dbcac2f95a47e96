# A statement beyond the spill limit reaches its timeout before it is refused

- Ids: none
- Rank: 3
- Status: fixed
- Finder: the fault `duckdb-spill` of `lockstep chaos`

## Symptom

With a spill limit of 4 GiB, the fault's statement had no answer after 300 s, in two runs out of two.

## Cause

If a streamed query fails before its first batch, DuckDB's JDBC driver 2.0.0.1 frees the result and reports "Invalid result set". `Jdbc.query` repeated the statement under `EXPLAIN ANALYZE` to learn
the cause. A spill error beside other statements is [repeated alone](duckdb-blames-neighbors.md), where the same happened again. So the statement filled the limit four times.

Each run is slow because Mbed TLS [authenticates the spill files](../local-file-integrity.md#spill-files). Filling 512 MiB took 5.8 s of CPU time in plain DuckDB with `temp_file_encryption`, and 0.6 s without.
That is no regression: the refusal took 13.0 s for two runs with `989b95bc`, and 6.6 s for one run now (one measurement each, on an overloaded machine).

## Fix

`NativeQuery` makes the native calls of the driver's `executeQuery` itself, and passes a failed result to the C API's `duckdb_result_error` before it frees it. The statement runs once, or twice
if others ran beside it. The second run stays, because DuckDB does not tell which statement holds how much of the spill space.

This relies on private methods of the driver, and on its result starting with the same two pointers as that of the C API. Both were read from the x86-64 library of 2.0.0.1, and no other was run.
`NativeQuery` was deleted with [the next driver](../duckdb-upgrades.md).

## Failed attempts

Driver 2.0.1.0 reports the cause, but `ProcessFailureTest` failed with it and `NeighborIsolationTest` did not end.

## Cost

An error that a repetition would not have, as with `random()`, is now reported as such. It was `OVERLOADED`.

## Tests

`ProcessFailureTest.refusesAStatementBeyondTheSpillLimitAfterTheFewestRuns` and `reportsAnErrorBeforeTheFirstRowAfterOneRun` count the runs, and failed without the fix. `duckdb-spill` now gets its refusal, after 119, 125 and 122 s on an overloaded machine.
