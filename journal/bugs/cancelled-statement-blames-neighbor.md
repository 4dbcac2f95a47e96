# A statement is refused for the memory that a cancelled one still holds

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a developer (a model), reading the code

## Symptom

A statement that fits alone got a final `LIMIT_EXCEEDED` if it started just after a large one was cancelled or timed out.

## Cause

A memory error is [final](duckdb-blames-neighbors.md) if the statement had its process to itself. A cancelled statement stopped counting as a user at once, although it keeps its memory and spill files until DuckDB has stopped it.

## Fix

The process reports when a cancelled connection has ended, and the statement counts until then.

## Failed attempts

None.

## Cost

A statement that is too large and starts in that interval runs twice.

## Tests

`NeighborIsolationTest.repeatsAloneAStatementThatLacksTheMemoryOfACancelledOne` failed without the fix. It was not reproduced on a node.
