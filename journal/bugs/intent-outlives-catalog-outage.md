# An intent stays open as long as a catalog outage lasts

- Status: open
- Ids: N26, K49
- Rank: 3
- Found by: an independent tester (a model), testing the commit protocol under faults

**Symptom.** Four of 10,815 intents in recorded histories outlived 30 s, while the catalog had no quorum.

**Cause.** Only a sequencer resolves an intent, and that is a catalog write.

**Fix.** [None is possible](../lease-downtime.md#why-a-catalog-outage-is-a-limit) without a quorum. Meanwhile no request about the intent's key is answered, and the next sequencer resolves it first.

**Test.** `LeaseDowntimeTest.resolvesIntentWithin30SecondsDuringCatalogOutage` is expected to fail.
