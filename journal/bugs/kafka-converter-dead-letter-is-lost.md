# The position passes a converter's invalid record that the dead-letter queue has refused

- Status: open
- Ids: connectors-2
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `JsonConverter` and `errors.tolerance=all`, a malformed record is too large for the dead-letter topic once it has its headers. The task goes on, and the record is only in the source topic.

**Cause.** Connect sends that dead letter itself, and only logs a failure. The sink sees a gap in the offsets, as for a record that a transformation filters out. The [sink's own dead letters](kafka-dead-letter-is-lost.md) are confirmed.

**Possible fix.** The sink could read each gap from the source topic, and look for its records in the dead-letter topic. It cannot tell a filtered record from a lost one, so that works only without transformations. Not tried.

**Workaround.** With `ByteArrayConverter` or `StringConverter` no conversion fails, and the sink rejects the record itself.

**Test.** `KafkaLogIT.stopsAtARecordOfTheConverterThatTheDeadLetterQueueRefuses`, an expected failure.
