# A one-row Iceberg export waits behind large ones

- Status: open for rows that SQL wrote; fixed for appended rows
- Ids: none; a regression of cd98ea44, in no release
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

## Symptom

The export of a table with one row waited while large tables were exported.

## Cause

A rewrite took one of four permits before it [waited for heap](export-exhausts-heap.md). So four waiting rewrites blocked those that need no reservation.

## Fix

A rewrite takes its permit after its reservation. The holder of a permit waits for no heap, so the two cannot deadlock.

## Failed attempts

None.

## Cost

A rewrite holds its reservation while it waits for a permit, which can delay a merge.

## What remains

A file that SQL wrote has no recorded decoded size, so even with one row its rewrite waits for heap behind the large ones.

## Test

`MaterializerTest`. Its case for `INSERT` is expected to fail.
