# A file with many adjacent long values cannot be rewritten within the query memory

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of stored rows
- Known issue: Compaction of a file of mostly short rows with about 200 MB of adjacent long values can exceed `query-memory` (seen with 1536 MiB), and the file's deletes then stay pending and unerased.

## Symptom

An imported file had 500,000 rows, of which 2,800 adjacent ones held 75 kB. After a DELETE and `CLUSTER BY`, three
rewrites in a row exceeded DuckDB's memory limit. Queries gave the right rows.

## Cause

From the code: `TableRewriter` takes the row count of DuckDB's row groups from the average row size, so all long values
are buffered as one row group, in addition to the sort and to input batches that are bounded by rows only. A retry
repeats the same statement.

## Fix

Such a rewrite needs an encoder that ends row groups by bytes, or smaller ranges after a failure. Smaller outputs must
not be merged again at once.

## Failed attempts

None.

## Cost

None so far.

## Tests

`RewriteLimitsTest.rewritesManyAdjacentLongValuesWithinQueryMemory` is aborted while the rewrite fails.
