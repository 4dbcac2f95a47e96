# A revocation needs the store

- Status: open
- Ids: K45
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

While the store refuses writes, a revocation gives `UNAVAILABLE`, and the token keeps reading what the nodes have cached. A slow store or catalog delays it.

## Cause

The store alone decides who has access, so that no old or restored catalog revives a token. A revocation takes effect with its PUT.

## Fix

None yet. The catalog could hold a list of pending revocations, which nodes obey and later move to the store. Such a revocation could not be acknowledged as durable,
and nodes of earlier releases would ignore it. [Delays on a saturated node](revocation-waits-in-run-queue.md) are fixed.

## Tests

`RevocationFaultTest.revokesATokenWhileTheStoreRefusesWrites` is expected to fail.
