# Large upserts outrun compaction, and the first scan of overlapping files is quadratic

- Ids: N20, N30
- Rank: 3
- Status: open
- Finder: the developers, in measurements of compaction and scans
- Known issue: Large upserts that arrive faster than compaction merges them are not throttled, so a keyed table can exceed twice its live size, and its first full scan takes time quadratic in the number of overlapping row groups.

## Symptom

A keyed table under a continuous load of large upserts reached 4.3 times its live size. The first full scan of N
segments whose key ranges all overlap compares N² / 2 pairs of them.

## Cause

`BacklogThrottle` counts packed files and deletes, so nothing slows a writer of large files. `DeletionVectors` tests
each segment against each newer one that may share a key.

N20 also notes that the stand-in store never purges its tombstones. That is in
store-tombstones-never-purged.md.

## Fix

A throttle needs an estimate of the replaced bytes, since a first bulk load with random keys overlaps just as much and
must not be refused. The scan needs one index of the keys of all newer segments, within the memory budget.

## Failed attempts

None.

## Cost

None so far.

## Tests

`CompactionProgressTest.throttlesLargeUpsertsOfTheSameKeys` and
`OverlappingKeysTest.comparesFewerThanAllPairsOfSegments` are expected to fail.
