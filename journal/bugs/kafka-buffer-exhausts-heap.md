# With a dead-letter queue, an outage exhausted the Connect worker's heap

- Status: fixed
- Ids: sinks-1
- Rank: 1
- Found by: an independent tester (a model), testing the Kafka sink and file input

**Symptom.** A transformation dropped a field of 100 KB. After 25 s without a node, the worker ran out of memory.

**Cause.** A dead letter needs the `SinkRecord`, which references the consumed bytes. The buffer kept one for each of up to 100,000 entries, and counted only the rows.

**Fix.** The buffer keeps no record. If a node refuses one, the task seeks and consumes it again. That record and the next 5,000 are kept, but the task then pauses after each poll, so it retains no more than the worker has just fetched. Errors and the keys of tombstones now count toward the buffer's bytes too.

**Options that were rejected without building them.** The plug-in API does not show the consumed size, and the transformed record gives no bound of it. A dead letter from the encoded row would lose the original.

**Cost.** An isolated refusal by a node costs one more seek, and commits of one poll for 5,000 records. Not measured.

**Test.** `DeliveryTest.retainsAtMostOnePollOfConsumedRecords`.
