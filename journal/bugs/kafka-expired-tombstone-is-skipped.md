# A row stays if a compacted topic drops its unread tombstone

- Status: open
- Ids: connectors-9
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The connector is stopped for longer than the topic's `delete.retention.ms`. It then continues without an error, and the table keeps the deleted row.

**Cause.** The sink detects deleted records by the log's start offset, which compaction does not move. A removed tombstone leaves the same gap as a replaced record or a transaction marker.

**Possible fix.** Store when each partition was last read to its end, also while it is idle, and fail at a gap if that is longer ago than `delete.retention.ms`. It needs another stream for each partition, periodic commits, and the right to describe the topic's configuration. Not tried.

**Test.** `KafkaLogIT.failsIfCompactionHasRemovedAnUnreadTombstone`, an expected failure.
