# `backup restore` into an earlier, complete restore gave the old backup

- Status: fixed
- Ids: retest-backup-3
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

A drill completed a restore, started no node and discarded its catalog. A later restore into that prefix succeeded with the backup of the drill, although newer ones existed.

## Cause

A restore [continued any claim](paused-restore-resumes.md) that no sequencer had used.

## Fix

Once `warehouse-id` exists, the claimed backup must be the one that the command would choose for an empty prefix. The refusal names the `--backup-id` that continues it.

## Failed attempts

None.

## Tests

`BackupFaultTest.repeatsACompleteRestoreOfAnEarlierBackupOnlyIfItIsSelected` failed without the fix.

## Cost

A run that is killed just before it fills the catalog needs `--backup-id` if a backup has been added since.
