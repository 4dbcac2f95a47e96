# A revocation needed the store

- Status: fixed, except beside nodes of 0.3.0
- Ids: K45
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

While the store refused writes, a revocation gave `UNAVAILABLE`, and the token kept reading what the nodes had cached. A slow store delayed it.

## Cause

The store alone decides who has access, so that no old or restored catalog revives a token. A revocation took effect with its PUT.

## Fix

If that PUT fails or takes over a second, the node adds a `PendingRevocation` to the catalog's pointer, which all nodes already watch. They refuse the token at once,
and each tries to store the revocation whenever it refreshes its state. The request is still acknowledged only once the store has it, so no acknowledged revocation depends on the catalog.
The deletion of an issuer works alike. It names the log's sequence number, so that it cannot delete a later issuer of that name.

[Delays on a saturated node](revocation-waits-in-run-queue.md) were fixed earlier.

## Bugs in the first fix

Both have rank 2. Found by: an independent tester (a model), testing this fix.

- **A replacement cancelled a pending deletion.** An `issuer replace` failed although its PUT landed, and the issuer was then deleted during the outage. Afterwards its JWTs worked again:
  the state kept the sequence number of an issuer's last change, so the replaced issuer counted as a successor. A snapshot had the same effect on a node that loaded it.
  The state now keeps the sequence number of the creation, and snapshots store it. `issuer replace` and `issuer enable` refuse an issuer whose deletion is pending.
- **An idle node never stored a pending revocation.** Only requests started a refresh. A node now refreshes every 5 s while it knows of a revocation that the log lacks.

## Bugs in the second fix

Both have rank 2. Found by: an independent tester (a model), testing the core.

- **After `backup restore`, the deletion of an issuer needed the store again** (history-1). The restored log starts with the original's snapshot, whose creation sequence numbers are positions in the original log.
  The issuer therefore counted as a successor until the new log was as long. The state now caps that number at the entry's own, which also repairs logs that are already restored.
  Test: `JwtTest.deletesARestoredIssuerWhileTheStoreRefusesWrites`.
- **One deletion removed two issuers** (history-2). The receiving node's PUT stalled, another node stored the pending deletion, and the admin created the issuer again. The first node then lost its PUT, and repeated a change that checked only the name.
  The request and the retries now share one change, which checks the creation's sequence number. The request takes its bound from the catalog's pointer, at the cost of one read.
  Rejected: the node's own state as the bound. A node that had missed a deletion and a creation would acknowledge a deletion without effect.
  Tests: `JwtTest.keepsTheSuccessorOfAnIssuerWhoseSlowDeletionAnotherNodeHasStored` and `deletesAnIssuerThatWasCreatedAgainWhileTheNodeWasCutOff`.

## A gap in the third fix

atkcore-3, rank 3. Found by: an independent tester (a model), testing the fixes of the core.

A node that had just missed an issuer's creation did not announce its deletion during a store fault, because it compared the issuer with its own outdated sequence number. It now uses that of the catalog's pointer.
Test: `JwtTest.deletesAnIssuerWhoseCreationTheNodeHasMissedWhileTheStoreRefusesWrites`. A deletion that waits for the catalog can still [remove a later issuer](stalled-deletion-removes-later-issuer.md).

## Beside nodes of 0.3.0

A limit remains during a rolling upgrade: an access change on a node of 0.3.0 drops the pending revocations from the pointer, and its snapshots lack the creation's sequence number.
If that happens in the seconds between the store's recovery and the next retry, and all newer nodes then restart before they store it, the revocation is lost. Its response said that it was not durable and must be repeated.
A catalog entry of its own would survive that write, but cost every node a second watch and a read per refresh, and the node of 0.3.0 would still accept the token: that release reads revocations only from the store.
Every acknowledged revocation holds on both releases.

## Cost

None while the store answers. A node of 0.3.0 ignores a pending revocation until it is stored. `issuer replace` still needs the store; delete an issuer whose key has leaked.

## Tests

`RevocationFaultTest.revokesATokenWhileTheStoreRefusesWrites` and `revokesManyTokensWhileTheStoreHangs`, and `JwtTest.deletesAnIssuerWhileTheStoreRefusesWritesButNotItsSuccessor`.
For the bugs in the first fix: `JwtTest.deletesAnIssuerAfterAFailedReplacementThatWasStored`, `refusesToChangeAnIssuerWhoseDeletionIsPending` and `keepsTheCreationSequenceOfAnIssuerInASnapshot`,
and `RevocationFaultTest.storesAPendingRevocationWithoutFurtherRequests`.
`RevocationFaultTest.keepsAPendingRevocationAfterAnEarlierReleaseRewritesThePointer` is expected to fail.
