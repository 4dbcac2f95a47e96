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

A node that is cut off, and its catalog, receive exactly the messages that they receive in an outage of the store without any restore. In that outage, cached latest reads must continue. So a fix must either stop those reads
in every such outage, by a lease that the design excludes because safety would depend on clocks, or contact the old catalog, whose loss is the reason for the restore.

## Failed attempts

A wait after the restore's own pack was dropped in review: a second run that started during it would fence the epoch that the first then published.

## Tests

`ReplacedCatalogTest.refusesLatestReadsAfterARestoreWhileItCannotReachTheStore` is expected to fail. `InterruptedRestoreTest.waitsForTheOldNodesToPollTheFenceBeforeItFillsTheCatalog` and
`WarehouseTest.supersedesCatalogThatIsTooFarBehindToListTheFence` cover the fixed parts.

## Cost

`catalog restore` takes 7 s longer. One more LIST on a node that is far behind.
