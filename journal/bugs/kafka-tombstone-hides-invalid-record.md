# A tombstone hid an invalid Kafka record, which then loaded in part

- Status: fixed
- Ids: connectors-10
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A record that was invalid for a keyed table reached the route's other table, and no dead-letter queue, if a tombstone of its key followed in the batch.

**Cause.** The batch omitted the rows before a key's last tombstone, so no node validated them.

**Fix.** It upserts them before the delete.

**Failed attempts.** None.

**Cost.** One more small file in such a commit. Not measured.

**Test.** `RecordMappingTest.reportsInvalidRecordThatATombstoneFollows`.
