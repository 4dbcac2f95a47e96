# A revocation needed the store

- Status: fixed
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

## Cost

None while the store answers. A node of 0.3.0 ignores a pending revocation until it is stored. `issuer replace` still needs the store; delete an issuer whose key has leaked.

## Tests

`RevocationFaultTest.revokesATokenWhileTheStoreRefusesWrites` and `revokesManyTokensWhileTheStoreHangs`, and `JwtTest.deletesAnIssuerWhileTheStoreRefusesWritesButNotItsSuccessor`.
