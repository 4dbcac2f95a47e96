# Compaction and DML commit files that no node can read

- Ids: storage-2, storage-3, containment-2
- Rank: 1
- Status: fixed
- Finder: independent testers (models), testing stored rows and containment

## Symptom

After a compaction of rows with some adjacent long values, or an UPDATE of rows of a few kilobytes, each query of that
column got `LIMIT_EXCEEDED`. Compaction could not read the file either.

## Cause

Writers ended row groups by a row count, which was a constant or came from the average row size. The reader held a whole
page and a whole column chunk in memory, and refused a page above 128 MiB or a chunk above an eighth of its heap.
Nothing compared a new file with those limits.

## Fix

The reader has no such limits for Lockstep's files any more, so files that are already stored are readable.
`ChunkSource` fetches a large chunk in parts, `LargePage` streams a page or a dictionary, and `ValueSizes` divides a
chunk above 128 MiB into segments by the lengths of its values. Segments are also bounded by the sum of all columns.

`BatchEncoder` ends a row group by its actual bytes. Every file of DuckDB (DML, bulk loads, compaction, exports) passes
`RowGroupLimits.splitLargeRowGroups`, which encodes it again if a row group exceeds 128 MiB. Both encoders refuse a
value above 128 MiB.

`OutputRanges` divides a rewrite in DuckDB by bytes, with a sample in which a row's probability follows its size.

`OversizedFiles` finds the older files with a row group above 128 MiB by their footers, and a major step rewrites them.

## Failed attempts

With ranges of equal row counts, an older file with 420 MB of adjacent long values was readable, but its rewrite kept failing.

## Cost

Not measured. A file of DuckDB is read once more for its checksum, and one with a large row group is encoded twice.
Opening a file with a chunk above 128 MiB reads that chunk once. Such a chunk remains in a file with a row above 16 MiB,
whose rewrite could be as large. Each hour, compaction lists a table's files, and once per process it reads the footer
of each one whose decoded size is unknown or above 128 MiB. A stored value above 128
MiB needs a heap of eight times its size, and blocks the rewrite of its file until its row is deleted or updated.

## Tests

`RewriteLimitsTest.dividesRewriteByBytes` failed before the ranges were divided by bytes.
`LargeRowGroupTest`, and in `RewriteLimitsTest` `rewritesOversizedFileOfEarlierRelease`,
`boundsRowGroupsOfAdjacentLongValues`,
`splitsLargeRowGroupWithEveryType` and `refusesValueThatNoNodeCouldRead`, failed without the fix. The three
reproductions hold in all their cases. Warehouses that the previous release had left with an oversized page, dictionary or chunk gave the right rows, and were compacted.

Imports were missed; see import-with-adjacent-long-values-unreadable.md and long-values-fail-rewrite.md.
