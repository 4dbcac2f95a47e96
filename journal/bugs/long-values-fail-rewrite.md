# A file with many adjacent long values cannot be rewritten within the query memory

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of stored rows

## Symptom

An imported file had 500,000 rows, of which 2,800 adjacent ones held 75 kB. After a DELETE and `CLUSTER BY`, three
rewrites in a row exceeded DuckDB's memory limit. Queries gave the right rows.

## Cause

A file's weight and the row count of DuckDB's row groups come from the average row size, so all long values were sorted
and buffered for one output. A retry repeated the same statement.

## Fix

After `LIMIT_EXCEEDED`, `TableRewriter` writes the rows again in ranges of 64 MiB of decoded bytes, which are up to four
times smaller. It seals these outputs, so that they are not merged again for their size.

## Failed attempts

None.

## Cost

Such a rewrite fails once first. A rewrite that exceeds the memory limit for another reason also leaves smaller files.
Not measured.

## Tests

`RewriteLimitsTest.rewritesManyAdjacentLongValuesWithinQueryMemory` failed without the fix.
