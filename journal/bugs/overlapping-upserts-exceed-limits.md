# Overlapping upserts can make a first scan quadratic, and exceed twice the live size

- Status: open
- Ids: K59
- Rank: 3
- Found by: the developers (models), in reviews and measurements

**Symptom.** The first scan of unmerged upserts compares all pairs of segments once their keys exceed a quarter of the memory cache. Concurrent large upserts can take a table above twice its live bytes.

**Cause.** [The merged index of keys](../compaction-throttles.md) stops growing at its memory limit. The throttle checks each commit against the latest version, which lacks the commits in flight.

**Failed attempt, for the throttle.** `UpsertThrottle` reserved each admitted file until the table listed it or a minute had passed, and sampled it with the table's files. Twelve concurrent upserts then ended at 1.90 times the live bytes.
But the throttle never learns that a commit has failed. After twelve upserts that did not commit, it refused an upsert into a table without any replaced row, so the change was reverted.
The sequencer would have to release a reservation when its attempt ends, which can be several requests later.

**Not attempted.** The scan would need several passes over partitions of the keys.

**Tests.** `OverlappingKeysTest.comparesFewerThanAllPairsWhenTheKeysExceedAQuarterOfTheCache` and `ThrottleTest.keepsTableWithinTwiceItsLiveBytesUnderConcurrentUpserts` are expected to fail.
