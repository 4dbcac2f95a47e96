# After the restore of a backup, the Kafka task stayed failed

- Status: fixed
- Ids: sinks-6
- Rank: 3
- Found by: an independent tester (a model), testing the Kafka sink, the Python client and the CLI

**Symptom.** The task reached the restored cluster before `lockstep token enable`, and failed with `UNAUTHENTICATED`.

**Cause.** A restore disables every token, and the sink took that code for final.

**Fix.** The task pauses and retries while its token is disabled. An unknown, revoked or expired token still fails it.

**Failed attempts.** None.

**Cost.** The sink recognizes the case by the node's message, because its code is shared and promised.

**Test.** `DisabledTokenTest`.
