# A running Kafka task misses a tombstone that lives for under 15 s

- Status: fixed
- Ids: the rest of connectors-9
- Rank: 2
- Found by: a developer (a model), while fixing [expired tombstones](kafka-expired-tombstone-is-skipped.md)

**Symptom.** With `delete.retention.ms` below 15 s, compaction can remove a tombstone before a running task reads it. The row stays, and nothing reports it, as in 0.3.0.

**Cause.** The task samples the end of the log every 5 s, and accepts gaps within three samples. A removed tombstone leaves the same gap as a replaced record or a transaction marker.

**Fix.** The allowance is deleted, so a gap fails the task whenever it may have held a tombstone. The error names the remedies: a longer retention, or `lockstep.check-tombstones=false`.

**Cost.** With a retention of seconds, a harmless gap such as a transaction marker fails a running task that loads a table with a key. The allowance had been added to prevent that, but the sink cannot tell the two gaps apart, and a silently stale row is worse. Kafka's default retention is a day.

**Test.** `CompactedTopicTest.noticesATombstoneThatExpiresBetweenTwoSamples`. The test that expected the same gap to pass now has a retention above the lag.
