# After a converter error, `position set` could not restart the Kafka task

- Status: fixed
- Ids: connectors-1
- Rank: 1
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `JsonConverter`, one malformed record failed the task at every start, wherever its position was.

**Cause.** The task asked for its seek in the first `put`. By then the worker had fetched from the consumer group's offset, and had converted those records. A transformation that throws, and old records before a first position, failed in the same way.

**Fix.** The task reads its positions in `open`, after which Kafka 4.1's `WorkerSinkTask` seeks before it fetches. If it cannot read them, it pauses its partitions there. `close` now commits the buffer, so that the records which the sink has received are not left before the position. After an exception the buffer is discarded instead.

**Failed attempts.** The first form trusted the seek in `open`, and lost records (retest-tenants-1, rank 1, found by an independent tester (a model) who tested this fix). If a pause or resume interrupts a rebalance, the worker keeps that exception, throws it after the next poll has returned, and discards the poll. The first `put` after `open` therefore seeks again, which `DeliveryTest.loadsAPollThatTheWorkerDiscardsAfterARebalance` tests.

The position can still be [before the malformed record](kafka-converter-error-leaves-earlier-position.md).

**Cost.** A rebalance waits for the positions, and up to 3 s for the last commit. Not measured.

**Test.** `KafkaLogIT.continuesFromAPositionAfterARecordThatTheConverterRefuses`, with a real worker.
