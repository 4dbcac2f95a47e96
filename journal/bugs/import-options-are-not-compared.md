# A Java import replayed a key although its time zone differed

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The same files under a committed key, with another `partitionTimeZone`, gave a replay instead of `IDEMPOTENCY_KEY_REUSED`. No release has the option.

**Cause.** The content digest lacked an operation's options.

**Fix.** It covers the whole operation if that has options, so the digests of released clients are unchanged.

**Failed attempts and cost.** None.

**Test.** `JavaClientTest.stagesAndImportsParquetFiles`.
