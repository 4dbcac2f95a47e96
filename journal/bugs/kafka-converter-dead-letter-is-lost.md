# The position passed a converter's invalid record that the dead-letter queue had refused

- Status: fixed
- Ids: connectors-2
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `JsonConverter` and `errors.tolerance=all`, a malformed record was too large for the dead-letter topic once it had its headers. The task went on, and the record was only in the source topic.

**Cause.** Connect sends that dead letter itself. In Kafka 4.1, `RetryWithToleranceOperator.execute` drops the future of the send, so a failure is only logged, and a killed worker loses a pending send. The sink saw a gap in the offsets, as for a record that a transformation filters out.

**Fix.** `WorkerDeadLetterQueue` wraps the task's `DeadLetterQueueReporter`, and so gets the offset and the producer's future of every send. A commit waits for those that it passes, and the task fails with its position at a refused record.
Two settings that skip records are refused without a dead-letter topic: `errors.tolerance=all`, and `errors.retry.timeout`, with which `execAndRetry` skips the current record when the task stops. The second is from Connect's source, and was not reproduced.

**Failed attempts.** None. Three designs on public interfaces were rejected without a run:

- A search of the dead-letter topic for each gap cannot tell a filtered record from a lost one.
- The worker's error metrics count sends and failures, but do not show when a send has finished.
- A producer interceptor needs a new setting in every connector, and an override policy that allows it.

**Cost.** The wrapper reads two private fields of Connect. If a version lacks them, a task with a dead-letter topic fails at its start. Only 4.1.0 was tested.

**Tests.** `KafkaLogIT.stopsAtARecordOfTheConverterThatTheDeadLetterQueueRefuses` and `KafkaFaultIT`, with real workers, and `DeadLetterTest`.
