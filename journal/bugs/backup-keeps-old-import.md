# Backups kept the old content of a file that was corrected and imported again

- Status: fixed
- Ids: backup-3, backup-10
- Rank: 2
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

A value of an imported file changed, but not its length or footer. After a second import, backups reused the first copy, and the restored table gave `DATA_CORRUPTED`.
`backup verify` also missed damage in the body of a file that release 0.1.0 had imported.

## Cause

A copy was identified by the URI, the length and the footer's checksum. The verifier looked for the block checksums of an old import in a place that a location does not have.

## Fix

A manifest's record has a hash of the block checksums. A copy whose record has none is read and compared once before it is reused. The verifier checks every copy of a file, with the manifest's checksums
if the entry has none, and a backup adds those as soon as the warehouse has them.

## Failed attempts

None.

## Tests

`BackupDamageTest.copiesACorrectedFileWithTheSameFooter` and `OldImportTest.verifiesTheBodyOfItsBackupCopy` failed without the fix.

## Cost

18 bytes for each file in a manifest. The first backup after the upgrade reads the copies of all imported files, and each backup sends a GET for each file that 0.1.0 imported. Not measured.
