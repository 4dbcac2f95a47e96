# Large upserts outrun compaction, and the first scan of overlapping files is quadratic

- Ids: N20, N30
- Rank: 3
- Status: fixed
- Finder: the developers, in measurements of compaction and scans

## Symptom

A keyed table under a continuous load of large upserts reached 4.3 times its live size. The first full scan of N
segments whose key ranges all overlap compared N² / 2 pairs of them.

## Cause

`BacklogThrottle` counts packed files and deletes, so nothing slowed a writer of large files. `DeletionVectors` tested
each segment against each newer one that may share a key.

## Fix

`UpsertThrottle` estimates the replaced bytes from samples of keys, and `NewestKeys` merges the keys of a scan into one index.
[The design](../compaction-throttles.md) has the measurements and the limits of both.

## Failed attempts

None.

## Cost

None so far.

## Tests

`CompactionProgressTest.throttlesLargeUpsertsOfTheSameKeys`, `ThrottleTest` and `OverlappingKeysTest`.
