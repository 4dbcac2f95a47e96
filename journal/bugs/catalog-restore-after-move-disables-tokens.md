# A catalog restore directly after a move disabled all tokens

- Status: fixed
- Ids: tops-4
- Rank: 3
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

`catalog set-store-endpoints` was followed by `catalog restore`, with no start of a node between them. Every issued token got 401, and the backup location refused the warehouse as a copy.

## Cause

The command recorded the new address only in the catalog. The access log learned it at the next start of a node, and only from a catalog with the log's pointer.

## Fix

After confirming the move, the command opens the access log as a starting node does, and stores the revocations that only the catalog has (`AccessLog.recordMove`).
It writes nothing if the catalog has no pointer, if the store lacks an acknowledged entry, or if the warehouse has not been upgraded yet. So in the opposite order, a restore and then a move, the store still counts as a copy: nothing shows that it has every revocation.

## Tests

`StoreMoveTest.keepsTheTokensIfACatalogRestoreFollowsTheMove`, and in `RevocationFaultTest` `keepsAPendingRevocationIfTheCatalogIsLostAfterAMove` and `disablesTheTokensOfACopyThatIsMovedAfterACatalogRestore`. The reproduction holds unchanged.

## Cost

The former store lacks the new entry of the log, so a move back to it needs a new copy even if no node has started.
