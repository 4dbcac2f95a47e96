# The Kafka sink skipped records after an unclean leader election

**Symptom.** The sink had loaded offsets 0 to 2. While it was stopped, a replica with only offset 0 became the leader and received three records. The sink loaded only the last.

**Cause.** A position was checked only against the topic id and the log's start and end offsets.

**Fix.** The sink commits the leader epoch of the last record with each position, and fails if the log has another one there. See [the decision](../kafka-truncation.md).

**Tests.** `KafkaLogIT.acceptsCleanElectionAndRefusesUncleanOne` with three brokers; in `DeliveryTest`, `refusesLogThatWasTruncatedAndHasGrown`, `refusesLogOfEarlierLeader` and `addsEpochToPositionWithoutOne`.
