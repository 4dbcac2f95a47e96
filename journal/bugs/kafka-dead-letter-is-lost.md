# The position passed a record that the dead-letter queue had refused

- Status: fixed
- Ids: connectors-2
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** An invalid record was too large for the dead-letter topic once it had its headers. The task went on, and the record was nowhere.

**Cause.** Kafka 4.1's `RetryWithToleranceOperator.report` drops each future that is already done, even a failed one, and then returns a successful one.

**Fix.** The sink takes the producer's own result of each send, [as for a converter's record](kafka-converter-dead-letter-is-lost.md), and fails at a refused record.

**Failed attempts.** Two fixes took a future that was finished when `report` returned for a refusal. With three attempts, a tester saw a busy machine acknowledge all three in time, and the task failed on a stored dead letter. Sixteen attempts, 50 ms apart, made that rare, and could store a record 16 times.

**Test.** `KafkaLogIT.stopsAtAnInvalidRecordThatTheDeadLetterQueueRefuses`, with a real worker, and `DeadLetterTest`. The earlier test passed because its fake worker returned the failed future.

**Cost.** Not measured.
