# After a converter error, the position can be before the invalid record

- Status: open
- Ids: connectors-1
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The task fails with a position up to one poll before the record that its converter or transformation refuses. Nothing is lost, unless an operator takes that position for the invalid record and skips it.

**Cause.** `WorkerSinkTask.convertMessages` converts a whole poll before it calls `put`, and discards it after an error. The task gets neither those records nor the offset.

**Why the sink cannot fix it.** Connect's API gives a task no access to the worker's consumer or converters. The converted records are in a private list of the worker; reading it, as [the dead-letter reporter](kafka-converter-dead-letter-is-lost.md) is read, would tie every connector to one version of Connect, to repair an error that loses nothing. Only the connector's own `consumer.override.max.poll.records=1` makes the position exact, and as a requirement that would cost a call of the task for each record. The manual gives it as the procedure.

**Test.** `KafkaLogIT.stopsExactlyAtARecordThatTheConverterRefuses` is expected to fail.
