# The NULLs of an Arrow result held data of other clients' statements

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the continuation of streams

## Symptom

A token without a right to a table found that table's values in the bytes of its own Arrow results, after another client had queried it.
Two executions of one statement also gave different bytes, so such a stream could not [continue](duckdb-restart-breaks-streams.md).

## Cause

DuckDB does not initialize the bytes of a fixed-width NULL, and its Arrow export copies them. All queries share one process and its heap.

## Fix

`ArrowNulls` zeroes those bytes, also in nested vectors, before a batch is written.

## Failed attempts

None.

## Cost

One pass over each fixed-width vector that has a NULL; not measured.

## Tests

`ArrowNullsTest.sendsNoEarlierValueAsTheBytesOfANull`: 11 of its 12 cases failed without the fix. On a real node, 20 of 30 results of 989b95bc
held values of the hidden table, and none with the fix.
