# One upload of a wide Parquet file stopped a node

- Ids: containment-11
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing containment: rights, crashes and hangs

## Symptom

A 70 MB file with 1,500 text columns exhausted a 1 GiB heap.

## Cause

Both readers of Parquet input hold a dictionary and a page for every column. Only the size of each page was limited.

## Fix

`PageMemory` adds up the page headers of a row group before it is decoded, and refuses more than a quarter of the heap with
`LIMIT_EXCEEDED`. Uploads, imports and the Java client share that check.

## Failed attempts

None.

## Cost

Each page header is read twice. A file that needed between a quarter and all of the heap is now refused. Speed was not measured.

## Tests

`WideParquetTest` failed without the fix. The reproduction holds.

The limit first [refused ordinary numeric files](numeric-parquet-refused.md).
