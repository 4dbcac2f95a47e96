# DML on a node with a failed disk got a non-retryable error

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), checking a history of requests under disk faults

## Symptom

While a node's file system answered every call with EIO, two statements that staged a file got `INTERNAL` (`XX000`), so their clients did not try another node.

## Cause

The DuckDB process creates and deletes the output file in Java. The message of that `IOException` lacks DuckDB's prefix `IO Error`, by which `ErrorTranslator` recognized a disk error.

## Fix

An error that is not the user's and names a system error is `UNAVAILABLE` too.

## Failed attempts

None.

## Cost

None.

## Tests

Two cases of `DiskErrorTest.classifiesError` failed without the fix. The fault was not repeated on real processes after the fix.
