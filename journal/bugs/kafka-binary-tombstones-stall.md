# Tombstones of a BLOB key stalled the Kafka task

- Status: fixed
- Ids: connectors-6
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A backlog of 50,000 tombstones advanced by a few thousand in 150 s.

**Cause.** Each BLOB parameter needed DuckDB for its value, and a stored condition allows 256 such calls. So each delete read the table, and the commit timed out. Every new session then started with a full batch again.

**Fix.** Java parses BLOB literals. A commit that fails without a conflict halves the next batch, and the size outlives the session, which covers any other slow batch.

**Failed attempts.** None.

**Cost.** After an outage, up to 16 commits pass until batches have their full size again.

**Test.** `StoredPredicateTest.storesALongListOfBlobs`. No test forces the timeout.
