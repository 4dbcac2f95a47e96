# A node that was not stopped for a `catalog restore` answers from the old version

- Status: open
- Ids: K22
- Rank: 2
- Found by: the developer (a model) of [the fence](old-node-outlives-restore.md), from the code

## Symptom

If the old catalog still runs, such a node answers latest reads from its last version for up to 10 s, or for as long as it cannot reach the store. It commits nothing.

## Cause

The fence is in the store, and a warm read sends the store no request.

## Fix

Partly done: a node that is more than 1,000 packs behind, and so cannot list the fence, now finds the restore's marker.

The rest needs a lease: latest reads only within some seconds of a listing without a fence, and a restore that waits for as long. That was not built, because every outage of the store would then also stop the cached reads that continue today.

## Failed attempts

None.

## Tests

`ReplacedCatalogTest.refusesLatestReadsAfterARestoreWhileItCannotReachTheStore` is expected to fail. `WarehouseTest.supersedesCatalogThatIsTooFarBehindToListTheFence` failed without the partial fix.

## Cost

One more LIST on a node that is that far behind.
