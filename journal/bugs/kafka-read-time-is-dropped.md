# The Kafka sink forgot its read time, and missed an expired tombstone

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing [the check of tombstones](kafka-expired-tombstone-is-skipped.md)

**Symptom.** After a stop beyond `delete.retention.ms`, a deleted row stayed silently if the position was then set to the start of the log, or if the table had got its primary key during the stop.

**Cause.** A move to the start counted as a new load. A topic that reached no table with a key stored no read time.

**Fix.** The stored time holds after a move to the start. Every compacted topic stores it, and the tables' keys only decide whether a gap fails the task.

**Failed attempt.** The keys were first read at the task's start. An independent tester (a model) added one between the start and the first record. They are now read at a gap after the deadline, at most once for each idle check.

**Cost.** An idle compacted topic also commits about 20 times in each retention period if its tables have no key.

**Tests.** `CompactedTopicTest.failsAtAGapAfterTheRetentionIfThePositionIsMovedToTheStart`, `failsAtAGapIfTheTableGotItsKeyDuringAStop` and `failsAtAGapIfTheTableGotItsKeyAfterTheStart`.
