# Pruning deleted the backup with the highest version

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), reading the pruner beside the restore

## Symptom
A backup paused while a second one, of a later version, finished. The first then finished too. Once both were older than `--keep`,
`backup prune` kept only the first, so a restore lacked commits that a confirmed backup had held.

## Cause
The pruner took the last entry of the index for the newest backup, but the index is in the order of completion. The restore already chose by version.

## Fix
Both use one order. The pruner keeps the highest version, and every backup that finished after it.

## Tests
`BackupTest.keepsTheHighestVersionWhenAnEarlierBackupFinishesLast` failed without the fix.
