# A row stayed if a compacted topic dropped its unread tombstone

- Status: fixed
- Ids: connectors-9, atkingest-1, atkingest-2, atkingest-5
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The connector was stopped for longer than the topic's `delete.retention.ms`. It then continued without an error, and the table kept the deleted row.

**Cause.** The sink detected deleted records by the log's start offset, which compaction does not move. A removed tombstone leaves the same gap as a replaced record or a transaction marker.

**Fix.** For a compacted partition, `TombstoneDeadline` stores a time at which the log ended at or before the position, and the retention of that time. An unread tombstone was appended later, so it stays for the retention from then. Once that has passed, the task fails at a gap, and names the stream whose deletion accepts it.

**Failed attempts.** The timestamps of records were rejected without a run, because producers choose them. An independent tester (a model), testing the first fix, found three faults in it:
- The error told the operator to empty the tables and delete one position, which lost the rows of the other partitions. It now names all partitions of all topics of those tables.
- The stored time still counted after `position set` had moved the position back. A second stream now stores the offset of that time, and a position below it counts as expired, except at the start of the log.
- A retention of 100 ms failed running tasks, first loads and tables without a key. A topic that reaches no table with a key is no longer checked. An allowance for a lag of 15 s [hid tombstones](kafka-short-retention-hides-tombstone.md), and is gone. `lockstep.check-tombstones=false` is for a topic whose retention the operator cannot raise.

A longer first load is still checked: it can load a record whose tombstone expires before the task reaches it.

**Cost.** The sink needs `DescribeConfigs`, and asks every 5 s. An idle compacted partition commits about 20 times in each retention period, and at most every 5 s. After the deadline a harmless gap fails the task too, so with a retention of seconds any gap can. The time comes from the workers' clocks.
The check starts when this version first sees the topic compacted. It cannot cover an earlier stop, or settings that were changed and changed back during one.

**Tests.** `KafkaLogIT.failsIfCompactionHasRemovedAnUnreadTombstone`, with a real broker, and `CompactedTopicTest`.

**Stored results.** Rows of a compacted topic whose connector was stopped for longer than `delete.retention.ms`. The new check cannot cover a stop that began before the upgrade.
