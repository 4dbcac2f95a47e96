# A lost copy of an imported file that 0.3.0 wrote was never repaired

- Status: fixed
- Ids: retest-backup-5
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

After the location had lost the copy, `backup verify` failed after every further backup, and the old backup could not be restored although the file existed.

## Cause

The record of such a copy has no content hash, so the next backup stored the file under a new key.

## Fix

The first backup after the upgrade writes the file to the missing key. `backup verify` compares it with the checksums of the old entries. Entries of 0.1.0 have none, so they get the current content if a file with the same footer has been imported since. [A later fix](verify-blames-old-import-copy.md) covers damaged copies.

## Failed attempts

None.

## Tests

`BackupDamageTest.copiesALostFileAgainWhoseRecordHasNoHash` failed without the fix.

## Cost

None.
