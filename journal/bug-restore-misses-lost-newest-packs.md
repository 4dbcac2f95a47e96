# A restore is silent if the store has lost the newest metadata packs

- Ids: N3b
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known bugs
- Known issue: If the catalog is lost and the store has also lost its newest metadata packs, `catalog restore` gives no warning, and assigns the lost commits' versions again, unless a tag names one of them.

## Symptom

With the catalog and the three newest packs deleted, the restore exited 0, three of eight rows were gone, and
version 7 was assigned again.

## Cause

`RestorePlan` learns of published versions only from later packs and from tags. The lost packs hold the only
copy of their commits, so the store is identical to that of a warehouse that never had them.

## Fix

The rows cannot be recovered. To report the loss, the store needs a second record of each published version,
written before the acknowledgement. That is one more PUT for each batch, with its own cleanup. A record
written in the background would be cheaper, but would miss the last second.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`WarehouseTest.refusesRestoreAfterLossOfNewestPacks` is expected to fail.
