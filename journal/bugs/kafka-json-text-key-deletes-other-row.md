# A tombstone of a text key that is a JSON object deleted another row

- Status: fixed by default; a limit with a dead-letter queue
- Ids: none
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A row whose VARCHAR key `id` was the text `{"id": "a"}`, with the same text as its record key, loaded. Its tombstone then addressed the row `a`. This was a lead from reading the code.

**Cause.** A text key that is a JSON object is read by its fields, as documented. The record before it took its key from the value.

**Fix.** A record is invalid if its key column holds the whole record key, and that key has a text field of the column's name. By default the task stops there, before the tombstone. `HoistField$Key` makes such keys unambiguous.

**What remains.** With a dead-letter queue the task continues, and the tombstone still means the row `a`. It has the same bytes and schema as the tombstone of an ordinary JSON key under `StringConverter`, so no rule can separate them.

**Cost.** Such records are refused even in a topic without tombstones.

**Test.** `RecordMappingTest.refusesRecordWhoseTombstoneWouldDeleteAnotherRow`.
