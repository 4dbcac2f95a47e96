# Signed uploads used the node's clock again

- Status: fixed
- Ids: retest-rights-2
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of quotas and rights

**Symptom.** With the node's clock 20 minutes behind, the store refused a client's uploads with 403.

**Cause.** The change that shortened read signatures set the signing clock a second time, which overrode [the store's time](signature-ignores-store-clock.md).

**Fix.** One function chooses the clock for reads and writes.

**Failed attempts.** None.

**Cost.** None.

**Test.** `S3RequestSignerTest.signsWithTheTimeOfTheStore`, which had been failing since that change.
