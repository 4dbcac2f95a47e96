# `verify` passed a store on which no node started after a catalog restore

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the catalog and its restore

## Symptom
One bit of the object under `retained/` flipped. `verify` and `catalog restore` exited 0, and then the node exited at its start with a checksum error.

## Cause
The first node after a restore reads [that backup](restore-revives-expired-versions.md), but `verify` checked only `warehouse-id` and `tags/`.

## Fix
`verify` reads the backup too, and replaces a missing one. Its error and the node's say to delete the damaged object.
A reader also lists again if another node has replaced the backup since its listing.

## Failed attempts
None.

## Cost
One listing and one GET for each `verify`.

## Tests
`RetentionTest.reportsADamagedBackupOfTheRetainedVersionsAndReplacesItOnceDeleted` failed without the fix.
