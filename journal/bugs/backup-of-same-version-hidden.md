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

`backup list` shows each backup's id, and `backup restore --backup-id` selects it. `--at-version` means the last backup of that version, and the restore prints the id.

## Failed attempts

`--at-version` preferred an earlier backup that had all the tags of the last and more. That [guess was undone](at-version-guesses-earlier-backup.md).
The first backup of a version would lose the tags that were created later.
A union of the tags would restore a state that never existed, and two runs with different selectors could write different tags into one prefix.

## Tests

`BackupTest.restoresAnEarlierBackupOfTheSameVersionByItsId`. The reproduction passes `--at-version`, and so gets the last backup, without the tag. It holds with `--backup-id` instead.

## Cost

`backup list` has one more column.
