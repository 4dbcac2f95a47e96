# A node that outlived the reset of its catalog wrote to the new one

- Status: fixed
- Ids: opstest-2, opstest-6
- Rank: 1
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

A node kept running while its catalog was emptied and bootstrapped, and was stopped before `backup restore`. In the restored warehouse, a revoked token was enabled, or every use of a token and every backup failed with a missing `access/log/` object.

## Cause

The node took the empty catalog for one that had restarted from old disks, and wrote its `/access` pointer there. The restore kept it.
The restore also left disabling the tokens to the first node, which skips that if the catalog has a pointer.

## Fix

- The access log, retention and maintenance write through `IdentityCheckingCatalog`, which adds a check of the node's `/warehouse` revision to each transaction. That also covers `/confirmed-time`, and `/retention`, which an old node could create from its own store's tags once a restore had stored a root.
- Both restores delete `/access` and `/confirmed-time` in the transaction that binds the catalog, since nodes of earlier releases still write them.
- `backup restore` stores the tokens and issuers disabled.

The other paths need no check. The sequencer's entries are guarded by its lease, which an empty catalog lacks, and a term checks the catalog's id before it starts. Members and standbys are ephemeral, and the coordinator derives the view from them.
`/secret-verifier` and `/store-endpoints` are written only during a node's start.

## Tests

`ReplacedCatalogTest.writesNothingToACatalogThatWasEmptiedOrRestored`, `InterruptedRestoreTest.deletesTheEntryThatAnOldNodeHasLeftInTheNewCatalog` and `JwtTest.disablesRestoredIssuersAndTokensEvenIfTheCatalogHasAPointer` fail without the fix. Both reproductions hold unchanged.

## Cost

One more condition in those transactions. Commits are unaffected.
