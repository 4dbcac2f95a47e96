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

## Why no rule selects the earlier backup

The reproduction deletes a tag by mistake, and expects `--at-version` to bring it back. A user who deletes a tag to erase its rows sends the same requests, and leaves the same objects at the location.
For that user, release 0.3.0 restores the last backup. Any rule that gives the first user the tag silently gives the second the erased rows back, under a tag that never expires.

That also rules out the narrowest rule, which prefers the earlier backup only if the manifests differ in nothing but deleted tags. It would avoid the lost tokens and period of the undone guess.
But it would have to read all of the earlier backup's objects before it claims the prefix, or fail on damage that the last backup does not have; and one unrelated token would reverse its choice.
`BackupTest.selectsTheLastBackupOfAVersionWhateverItsTags` has the reproduction's history, and requires the last backup. Only the user knows the intent, and `--backup-id` states it.

## Tests

`BackupTest.restoresAnEarlierBackupOfTheSameVersionByItsId`. The reproduction passes `--at-version`, and so gets the last backup, without the tag. It holds with `--backup-id` instead.

## Cost

`backup list` has one more column.
