# `--at-version` restored an earlier backup once a tag had been deleted

- Status: fixed
- Ids: atkrestore-2, atkrestore-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backups

## Symptom

A tag was deleted on purpose between two backups of one version. The restore took the first, and so lacked a later token, refusal and retention period.
If the first was damaged, the restore failed and claimed the prefix, although the last was whole. No release had this bug.

## Cause

[An earlier fix](backup-of-same-version-hidden.md) took every deleted tag for a mistake.

## Fix

The guess is deleted. `--at-version` selects the last backup of the version, as in release 0.3.0 and as without a selector. `--backup-id` selects any other.

## Failed attempts

None was built. A refusal of backups that differ in their tags would stop the restore scripts of 0.3.0 for each idle warehouse that rotates its tags.

## Tests

`BackupTest.selectsTheLastBackupOfAVersionWhateverItsTags` replaces the test of the guess, and failed without the fix.

## Cost

To get back a tag that was deleted by mistake, the user must choose the backup by its id.
