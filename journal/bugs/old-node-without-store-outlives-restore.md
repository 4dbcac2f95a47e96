# A node that was not stopped for a `catalog restore`, and cannot reach the store, answers from the old version

- Status: open
- Ids: K22
- Rank: 2
- Found by: the developer (a model) of [the fence](old-node-outlives-restore.md), from the code

## Symptom

If the old catalog still runs, such a node answers latest reads from its last version until its next check of the store succeeds. It commits nothing.

## Cause

The fence is in the store, and a warm read sends the store no request.

## Fix

Done for a node that reaches the store. The restore now waits for 7 s between its fence and its own pack, and a node checks every 5 s, so it has stopped before the new catalog can commit.
A node that is more than 1,000 packs behind finds the restore's marker.

None is possible for a node that does not. Its catalog runs, and it has cached the latest version V.

1. The store is down.
2. The node and its catalog are cut off from the store and the operator, who restores the catalog elsewhere and commits V + 1.

The node and its catalog receive the same messages in both. A latest read must give V in the first, where only commits and uncached reads may fail (O9), and must not in the second (P4).
The restore cannot tell the second from a lost catalog, so it cannot wait for the old one either. A lease from the store would fail all latest reads in each of its outages, and make safety depend on clocks.

The restore could reach an old catalog that is not cut off, if the store recorded its address. But a copy of the prefix has the same record, so fencing that catalog would let a drill stop the original, and refusing while it runs would forbid drills.

## Failed attempts

A wait after the restore's own pack was dropped in review: a second run that started during it would fence the epoch that the first then published.

## Tests

`ReplacedCatalogTest.refusesLatestReadsAfterARestoreWhileItCannotReachTheStore` is expected to fail. `InterruptedRestoreTest.waitsForTheOldNodesToPollTheFenceBeforeItFillsTheCatalog` and
`WarehouseTest.supersedesCatalogThatIsTooFarBehindToListTheFence` cover the fixed parts.

## Cost

`catalog restore` takes 7 s longer. One more LIST on a node that is far behind.
