# An aggregate in DuckDB misses rows or crashes

- Status: fixed
- Rank: 1
- Found by: the differential test at `a27e189e`, seed 31000288, in one of 359 histories

## Symptom

`max(seen)` over a `LEFT JOIN` with `GROUP BY`, on a table of over 2 million rows, gave `2024-05-03 11:54:38` instead of `13:19:58`, without an error. The statement had just given the right rows.
In the same minute, the DuckDB processes of both nodes ended with `SIGSEGV` at offset `0x1cef977` of `libduckdb_java`.

## Cause

Both are one defect of DuckDB 2.0.0. The library has symbols, and that offset is where `ExecuteUnaryClustered` loads the state of `max` of a UUID, which the same statement has.

With two or more aggregates, DuckDB clusters the rows of a chunk by group. If the only group column is a dictionary vector, it identifies a group by the low 32 bits of its address, and records once for the dictionary
whether all high bits are equal, and their value. `TryAddConstantGroups`, in `aggregate_hashtable.cpp`, overwrites both with those of a constant chunk's group. Later chunks of the same dictionary then update their groups at
addresses with the wrong high bits. If such an address is not mapped, the process crashes. Otherwise the rows are lost, and other memory is overwritten.

A `LEFT JOIN` alternates between the two kinds of chunk: a dictionary for rows with a match, and a constant NULL for the others. It makes dictionaries from 262,144 probe rows. The Parquet reader makes them too.
The groups must also lie in different 4 GiB ranges of addresses. That depends on the random layout of the process and on its earlier allocations, so a process that answers correctly tends to keep doing so.

## Fix

`DisabledFunctions` turns clustering off at the start of each DuckDB process. No setting does that, so it overwrites the first instructions of `ClusteredAggrState::TryBuild` in memory with `return false`.
The function returns that for any input without clusters, and its callers then update each row's group through its whole address. Disassembly of both Linux libraries shows that it is not inlined.

It [finds the function by name](../duckdb-upgrades.md). Remove the patch once the driver has DuckDB's commit `743a53e210f`, which fixes the defect.

## Failed attempts

- The seed passed alone, and so did 8,785 runs on a simplified table. They used few processes. Starting a new process after every six runs reproduced it at once.
- DuckDB 2.0.1, the newest release, has the same source for both functions. The fix is only on its main branch.
- A second, constant group column would avoid the dictionary path. It was rejected without a trial: DuckDB also groups for `DISTINCT ON`, `PIVOT`, grouping sets and correlated subqueries, where a rewrite cannot add one everywhere.

## Cost

None was measurable. Five aggregates over 20 million rows on one thread, with the versions alternating (ms):

| Groups | Before | After |
|---|---|---|
| 4 | 315, 317, 357 | 284, 271, 308 |
| 100,000 | 874, 859, 924 | 811, 795, 996 |

The patch was run only on x86-64. For AArch64, its offset and instructions were checked against the library. Other systems than Linux, which are not tested, keep the defect, and so does the plain DuckDB that tests use as a reference.

## Tests

`ClusteredAggregationTest` separates the groups with untouched address space, in six new processes. Without the fix, 5 and 4 of the six crashed in two runs. A variant of its statement silently counted 1,230,848 of 2,048,000 rows in 3 of 12 processes.

On a cluster with the seed's writes, the original statement ran with a new DuckDB process after every six runs:

| | Runs | Crashes at that offset | Errors | Wrong answers |
|---|---|---|---|---|
| Before | 300 | 38 | 34 | 1, again with `11:54:38` |
| After | 600 | 0 | 0 | 0 |

The seed and the next 33 pass.

## Stored results

Rarely, rows written from a `GROUP BY` of one column with several aggregates, over a large join or large files, miss some input rows. Compute such stored totals again.
