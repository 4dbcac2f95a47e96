# Failing backups, a fast clock or a directory marker stopped all pruning

- Status: fixed
- Ids: backup-8, backup-9, outside-7
- Rank: 3
- Found by: an independent tester (a model), testing backup, restore and upgrade, and another testing changes from outside

## Symptom

Backups stayed beyond `--keep` while scheduled backups failed, if `--every` was long, or after one backup by a node whose clock was a year ahead. With the empty object `objects/`, every pruning failed.

## Cause

The schedule pruned only after a successful backup. The pruner kept everything from the first recent backup on, and tried to delete the marker's empty relative key.

## Fix

The schedule looks for old backups 64 times in the kept period, whatever its backups do. A backup that is dated in the future is no newer than its successor. The pruner and the index ignore directory markers.

A clock that was ahead by less than `--keep` still delays pruning by its error. Capping every time at the successor's would let one slow clock prune all earlier backups.

## Failed attempts

None.

## Tests

`BackupPruningTest.prunesOnScheduleWhileBackupsFail`, `prunesOnScheduleBetweenRareBackups`, `prunesABackupThatAFastClockDated` and `ignoresDirectoryMarkers` failed without the fix.

## Cost

The schedule prunes up to a third more often.
