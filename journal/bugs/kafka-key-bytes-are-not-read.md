# The sink ignored the fields of a key that was JSON as bytes

- Status: fixed
- Ids: connectors-7
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `ByteArrayConverter`, a route field in the key was ignored, and the record replaced a row of another table. Tombstones were invalid.

**Cause.** Only a string was recognized as a JSON key.

**Fix.** Bytes that are a valid JSON object have fields. They still serve as the value of a lone `BLOB` key column if they lack its field.

**Failed attempts.** None.

**Cost.** Not measured.

**Test.** `RecordMappingTest.readsTheFieldsOfAKeyThatIsJsonAsBytes`.
