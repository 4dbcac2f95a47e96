# `catalog restore --accept-data-loss` gives no working warehouse

- Ids: operator-8
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

With the 17th newest pack lost, no sequencer started after the restore. With the 18th, the restore failed. Older losses gave no warning.

## Cause

The restore considered only the 17 newest packs, and the sequencer took the discarded ones for proof of an old catalog.

## Fix

A sequencer ignores packs of epochs before its root's. The restore checks every metadata object that a root refers to, and goes back to the root before
the first missing one. If cleanup has deleted those roots, the option restores the damaged root, with a warning.

## Failed attempts

None.

## Cost

A restore reads the part of the ledger that holds metadata objects; not measured.

## Tests

`WarehouseTest.restoresWorkingWarehouseAfterLossOfOlderPack` failed without the fix. The case without any complete root has no test. The reproduction holds.
