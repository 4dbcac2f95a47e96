# A backup that was opened and written to could hide its original's later commits

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
A backup was opened with `catalog restore`, and later updated by a copy that deletes nothing. Its next restore succeeded, and lacked the original's commits since it was first opened.

## Cause
The [check for two histories](drill-hides-backup.md) compared sequences and versions, which prove nothing if the restored history is the longer one.
It also missed an original that had committed a single batch.

## Fix
After its fence, a restore stores an empty object under `restores/` whose name says where it ended the old history (`RestoreMarker`). Cleanup keeps it,
and no copy replaces it. A later restore is refused if the newest pack of that history has a higher version than the fence allows.
A restore by an earlier release left no marker, so only the first check covers a backup that it opened. The changelog says so.

## Failed attempts
None.

## Cost
One permanent empty object and one PUT for each restore, one listing, and one GET for each earlier restore. Earlier releases ignore the object.

## Tests
`ReopenedBackupTest.refusesCopyWhoseEarlierRestoreCommittedMoreThanOriginal` and `refusesCopyWhoseOriginalCommittedOneBatch` failed without the fix.
`restoresAgainAfterTheReplacedCatalogStoredUnpublishedPacks` shows that the late packs of a fenced sequencer cause no refusal.
