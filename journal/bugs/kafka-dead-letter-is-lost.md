# The position passed a record that the dead-letter queue had refused

- Status: fixed
- Ids: connectors-2
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** An invalid record was too large for the dead-letter topic once it had its headers. The task went on, and the record was nowhere.

**Cause.** Kafka 4.1's `RetryWithToleranceOperator.report` drops each future that is already done, even a failed one, and then returns a successful one.

**Fix.** A real send is pending when `report` returns. So the sink takes a finished future for a refusal, tries 16 times, 50 ms apart, in case its thread was paused, and then fails at that record. It covers the records that the sink or a node rejects. Connect sends the dead letters of converters by itself.

**Failed attempts.** Three attempts without a delay. On a busy machine with `linger.ms=0`, a tester saw the broker acknowledge all three before `report` returned, and the task failed on a stored dead letter.

**Cost.** A send that is acknowledged so fast is repeated, so the topic can hold a record twice. The evidence is still timing: 16 such sends in a row would fail the task, but lose nothing.

**Test.** `KafkaLogIT.stopsAtAnInvalidRecordThatTheDeadLetterQueueRefuses`, with a real worker, and `DeadLetterTest`. The earlier test passed because its fake worker returned the failed future.
