# A running Kafka task misses a tombstone that lives for under 15 s

- Status: open
- Ids: the rest of connectors-9
- Rank: 2
- Found by: a developer (a model), while fixing [expired tombstones](kafka-expired-tombstone-is-skipped.md)

**Symptom.** With `delete.retention.ms` below 15 s, compaction can remove a tombstone before a running task reads it. The row stays, and nothing reports it, as in 0.3.0.

**Cause.** The task samples the end of the log every 5 s, and accepts gaps within three samples. A removed tombstone leaves the same gap as a replaced record or a transaction marker.

**Failed attempt.** Without that allowance, a retention of 100 ms failed running tasks again and again, although their topics had no tombstone.

**Test.** `CompactedTopicTest.noticesATombstoneThatExpiresBetweenTwoSamples` is expected to fail.
