# After a location lost one copy, later backups succeeded and could not be restored

- Status: fixed
- Ids: backup-6, outside-5
- Rank: 2
- Found by: an independent tester (a model), testing backup, restore and upgrade, and another testing changes from outside

## Symptom

An object was deleted at the location. Every later `backup create` exited 0, and its restore failed with `DATA_CORRUPTED`. No command repaired the location.

## Cause

A backup skipped whatever its base's ledger or manifest listed, and trusted any existing copy. A damaged newest manifest failed every later backup.

## Fix

A backup walks its whole ledger, and looks up every key at the location: by listing where the keys are dense, and by HEAD elsewhere. `backup verify` stores a mark for each damaged copy, and the next backup replaces it
if the warehouse still has the object. An unreadable base only means that imported files are copied again.

Damage that `backup verify` has not yet seen is still inherited. Finding it takes a read of every copy, which is what that command does.

## Failed attempts

None.

## Tests

`BackupDamageTest.copiesEachLostObjectAgain`, `replacesEachObjectThatTheVerificationReported`, `failsIfAnImportedFileAndItsCopyAreLost` and `continuesAfterADamagedManifest` failed without the fix.

## Cost

The requests of a backup now grow with the warehouse, and not only with its changes: it reads all leaves of the ledger, and sends between one LIST for 1,000 objects and one HEAD for each. Not measured.
