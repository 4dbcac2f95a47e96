# Of several backups of one version, only the last could be restored

- Status: fixed
- Ids: backup-7
- Rank: 3
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

A tag was deleted by mistake, and the next backup had the same version. No option selected the backup with the tag.

## Cause

Tags and tokens change without a new version, and a restore selected by version alone.

## Fix

`backup list` shows each backup's id, and `backup restore --backup-id` selects it. `--at-version` still means the last backup of that version.

## Failed attempts

None.

## Tests

`BackupTest.restoresAnEarlierBackupOfTheSameVersionByItsId`.

## Cost

`backup list` has one more column.
