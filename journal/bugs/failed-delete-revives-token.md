# After a failed delete, a synced copy revives revoked tokens

- Status: fixed
- Ids: known-2, K39
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

The store refused the deletes of one revocation. A copy from before it was later synced over the prefix and opened with a new catalog. That token, and all revoked after it, were valid again.

## Cause

A revocation deleted only the sentinel that it replaced. One that survived kept its write stamp, so the copy looked like the original.

## Fix

A sentinel's key has the sequence of its entry. Every revocation, its retry, a list of the tokens and a node's start delete all sentinels that the log has replaced.
So no answer shows a token as revoked while an older sentinel exists. Sentinels of later sequences stay, because another node may be about to name one.

## Failed attempts

Deleting the old sentinel before the entry was rejected on paper. A node that opens the log in between would take it for a copy, and a store that refuses deletes would prevent revocations.

## Cost

One LIST for each of those requests. While an old sentinel cannot be deleted, a list of the tokens gives `UNAVAILABLE`.
A revocation that was never acknowledged or listed can still be undone by such a copy, until the next of those requests.

## Tests

`RevocationFaultTest.revivesNoTokenFromASyncedCopyAfterAFailedDelete`.
