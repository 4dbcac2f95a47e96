# A nested `Map.of` made the Java clients refuse the retry of a restarted job

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the clients

**Symptom.** With such a map in a JSON column, a new JVM got `IDEMPOTENCY_KEY_REUSED` for the same rows. The HTTP client of 0.3.0 does the same.

**Cause.** `Map.of` has another order at each start of the JVM, and the fingerprint covers the JSON as it is stored.

**Fix.** Both clients sort the keys of such a map. Every other map keeps its order.

**Failed attempts.** None. Sorting all maps was rejected, since it would change the stored text of ordered maps, and the fingerprints of commits from before an upgrade.

**Cost.** A sort for each such map, also of a row in the HTTP client; it was not measured. A `Set.of` still has a changing order, as a list in another order would.

**Test.** `HttpOnlyClientTest.storesNestedMapsInAnOrderThatARestartRepeats`.
