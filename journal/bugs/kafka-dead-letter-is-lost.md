# The position passed a record that the dead-letter queue had refused

- Status: fixed
- Ids: connectors-2
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** An invalid record was too large for the dead-letter topic once it had its headers. The task went on, and the record was nowhere.

**Cause.** Kafka 4.1's `RetryWithToleranceOperator.report` drops each future that is already done, even a failed one, and then returns a successful one.

**Fix.** A real send is pending when `report` returns. So the sink takes a finished future for a refusal, tries three times in case its thread was paused, and then fails at that record. It covers the records that the sink or a node rejects. Connect sends the dead letters of converters by itself.

**Failed attempts.** None.

**Cost.** None.

**Test.** `KafkaLogIT.stopsAtAnInvalidRecordThatTheDeadLetterQueueRefuses`, with a real worker. The earlier test passed because its fake worker returned the failed future.
