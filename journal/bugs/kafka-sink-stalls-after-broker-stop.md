# The Kafka sink stalled for a minute after a broker had stopped

**Symptom.** A partition's leader shut down cleanly, and another replica took over. The task committed nothing for 60 s, and then logged "Timed out waiting for a node assignment".

**Cause.** Each commit first asks for the log's offsets. The admin client kept waiting for the former leader, until its default timeout. Tests with one broker could not show that.

**Fix.** That request times out after 5 s. The next session finds the new leader.

**Test.** `KafkaLogIT.acceptsCleanElectionAndRefusesUncleanOne`, which sets the default timeout to an hour.
