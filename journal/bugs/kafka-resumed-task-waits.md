# After a pause and a resume, an idle Kafka task waits for up to a minute

- Status: open
- Ids: connectors-11
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A position that was set while the connector was paused takes effect after 60 s, not within 10 s. Nothing is lost.

**Cause.** The worker clears `context.timeout` before each poll. A pause or a resume interrupts the poll, so `put` does not set it again, and the next poll waits for `offset.flush.interval.ms`.

**Possible fix.** A resume has no callback. A timer could set the timeout during each poll, but the field is not thread-safe, and a resume just after the poll starts would still be missed. Not tried.

**Workaround.** Stop the connector instead of pausing it.

**Test.** `KafkaLogIT.noticesAMovedPositionSoonAfterAResume`, an expected failure.
