# After an interrupted backup, a full location could not be pruned

- Status: fixed
- Ids: tops-2
- Rank: 2
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

A backup ended between the PUT of its manifest and the update of the index. An ordinary pruning followed, and then the location filled up.
Every pruning failed with `DATA_CORRUPTED: object objects/metadata/....pack does not exist`, so backups and erasure stopped.

## Cause

The ordinary pruning deleted the interrupted backup's copies, but kept its manifest until the preceding backup expired. At a full location, the pruner keeps the objects of every unlisted manifest, and could not read that one's ledger.

## Fix

An ordinary pruning ends by finding the unlisted manifests whose ledgers lack a copy that has left the warehouse. It swaps the index, after which they cannot be added, and deletes those that are still unlisted (`BackupPruner.findAbandonedManifestKeys`).
The pass at a full location skips a manifest that has been deleted since the listing.

A location still needs a higher quota once if it fills up directly after a pruning that left such a manifest: one of release 0.3.0, or one that was itself interrupted. Any complete pruning in between removes the manifest.

## Failed attempt

Skipping the unreadable manifest at the full location, if the missing key has left the warehouse. `keepsTheObjectsOfAPausedBackupAtAFullLocation` refuted it: without a swap, a paused backup can still be added, and a paused repair can still store the key.

## Tests

`BackupPruningTest.prunesAFullLocationWithTheManifestOfAnInterruptedBackup` fails without the fix. The reproduction holds unchanged.

## Cost

Each pruning makes one more read of the index and a listing of the attachments, and reads the ledger of each unlisted manifest.
