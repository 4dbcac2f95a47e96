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

`backup list` shows each backup's id, and `backup restore --backup-id` selects it. `--at-version` selects the last backup of that version, unless an earlier one has all its tags and more:
a tag too many can be deleted again, while a missing one takes its rows along. The restore prints the id. Without a selector it takes the last backup, as before.

## Failed attempts

At first, `--at-version` always meant the last backup, so the user had to know that two backups of a version can differ. The first backup of a version would lose the tags that were created later.
A union of the tags would restore a state that never existed, and two runs with different selectors could write different tags into one prefix.

## Tests

`BackupTest.restoresAnEarlierBackupOfTheSameVersionByItsId` and `selectsTheLastBackupOfAVersionUnlessItOnlyLacksTags`. The reproduction holds unchanged.

## Cost

`backup list` has one more column. `--at-version` reads the manifest of each backup of that version. If it selects an earlier one, the tokens, refusals and retention period are also those of that backup.
