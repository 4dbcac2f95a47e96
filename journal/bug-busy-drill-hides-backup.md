# A backup that was opened and written to can hide its original's later commits

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the operator's tools
- Known issue: If a backup is opened with `catalog restore` and then updated by a copy that deletes nothing, and the opened copy has committed about as often as the original since, the next restore continues the opened copy's history without a warning; copy with `--delete`.

## Symptom
The restore succeeds, and lacks the original's commits since the backup was first opened.

## Cause
The [check for two histories](bug-drill-hides-backup.md) compares sequences and versions, which prove nothing if the restored history is the longer one.

## Fix
Each restore would have to store where it ended the old history, in an object that cleanup keeps and that no copy replaces. The fence does not serve,
because it has the name of the original's next pack.

## Failed attempts
None.

## Cost
None.

## Tests
`ReopenedBackupTest.refusesCopyWhoseEarlierRestoreCommittedMoreThanOriginal` is expected to fail.
