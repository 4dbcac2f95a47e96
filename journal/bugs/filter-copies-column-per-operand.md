# Each operand of a filter keeps its own copy of a column

- Ids: storage-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

A DELETE of 200 rows of a wide table stopped its node with `OutOfMemoryError`. Once stored, such a condition stopped
each node that compacted the table.

## Cause

`Junction` bound each operand by itself. When the columns of a row group exceeded the memory cache, each operand decoded
its column again and retained that copy.

## Fix

All operands of one binding share one map of decoded columns.

## Failed attempts

None.

## Cost

One small map for each bound segment. Not measured.

## Tests

`ScanCacheTest.decodesFilterColumnOnceForAllOperands` failed without the fix. The reproduction holds in all its cases.
