# Overlapping upserts can make a first scan quadratic, and exceed twice the live size

- Status: open
- Ids: K59
- Rank: 3
- Found by: the developers (models), in reviews and measurements

**Symptom.** The first scan of unmerged upserts compares all pairs of segments once their keys exceed a quarter of the memory cache. Concurrent large upserts can take a table above twice its live bytes.

**Cause.** [The merged index of keys](../compaction-throttles.md) stops growing at its memory limit. The throttle checks each commit against the latest version, which lacks the commits in flight.

**Fix.** None was attempted. The scan would need several passes over partitions of the keys, and the throttle a reservation for each admitted commit.

**Tests.** `OverlappingKeysTest.comparesFewerThanAllPairsWhenTheKeysExceedAQuarterOfTheCache` and `ThrottleTest.keepsTableWithinTwiceItsLiveBytesUnderConcurrentUpserts` are expected to fail.
