# An idle Kafka task waits for up to a minute, if its connector restarted during a pause

- Status: open
- Ids: connectors-11
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A position that was set while the connector was paused takes effect after 60 s, not within 10 s. Nothing is lost. It now needs a restart of the connector, or of its worker, during the pause.

**Cause.** The worker clears `context.timeout` before each poll. A resume interrupts the poll and calls no task, so the next poll waits for `offset.flush.interval.ms`.

**Partial fix.** A resume starts the same connector object again. It puts its start count into the tasks' settings, so Connect restarts them. That costs a rebalance for each resume, and for the connector's next move.

**What remains.** A new object cannot tell a resume from its first start. A random value in place of the count was rejected without a run: with `connect.protocol=eager` each rebalance restarts the connector, which would cause the next one.

**Tests.** `KafkaLogIT.noticesAMovedPositionSoonAfterAResume` passes, and `noticesAMovedPositionSoonAfterAResumeOfARestartedConnector` is an expected failure.
