# With `group.protocol=consumer`, a rebalance failed idle Kafka tasks

- Status: fixed for a connector's own setting
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** After the loss of one of two workers, an idle task failed with `UnsupportedOperationException` until it was restarted. Nothing was lost.

**Cause.** In Kafka Connect 4.1.0, `SinkTaskMetricsGroup.clearOffsets` changes an unmodifiable map when partitions are revoked. That map is probably the new consumer's argument to the callback of an offset commit.

**Fix.** The sink refuses that override. A plug-in cannot see a worker's `consumer.group.protocol`, so the manual names the protocol.

**Failed attempts.** None. Committing no offsets was rejected without a run, since the lag of the consumer group would be lost.

**Cost.** A connector with that override must remove it.

**Test.** `RecordMappingTest.refusesInvalidSetting`.
