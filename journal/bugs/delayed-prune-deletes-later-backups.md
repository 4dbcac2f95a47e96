# A paused node ran a completed `backup prune` again

- Status: fixed
- Ids: retest-backup-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

The command moved on from a paused node and succeeded. When that node resumed, it deleted backups that had been created since.

## Cause

The request is sent again after a timeout, and a node measures `--keep` from the time at which it runs the request.

## Fix

The command lists the backups first, and sends the highest id as `max_backup_id`. The node prunes as if no later backup existed, so that one and all later ones stay. A delayed request can still remove an earlier backup that has become older than `--keep` meanwhile.

## Failed attempts

None.

## Tests

`BackupPruningTest.keepsTheBackupsThatFollowADelayedRequest` uses the new parameter, so it cannot run without the fix.

## Cost

One more request for each command, not measured. A node of an earlier release refuses the new field. An HTTP client that omits it has no protection.
