# A node with a wrong clock signed requests that the store refused

- Status: fixed
- Ids: outside-4
- Rank: 3
- Found by: an independent tester (a model), testing the assumptions about other systems and formats

**Symptom.** With the node's clock 20 minutes behind, Iceberg readers got 403.

**Cause.** The signer used the local clock, while the node's own requests correct theirs.

**Fix.** It signs with the estimate of the store's time, once a listing has revealed it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `S3RequestSignerTest.signsWithTheTimeOfTheStore`.
