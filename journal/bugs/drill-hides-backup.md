# A restore of a backup that had been opened before dropped all later commits

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
An operator opened the backup to verify it. Later incremental copies added objects, but deleted none. The next `catalog restore` of that backup
exited 0 at the version of the first one, with 1 of 40 rows, and `verify` passed.

## Cause
A restore continues from the highest epoch. The first restore had left a pack with an epoch far above all that the original used afterwards.

## Fix
A restore is refused if a pack of a lower epoch records a published version that the highest epoch has not reached.
That check remains for the restores of earlier releases; later ones [leave a marker](busy-drill-hides-backup.md).

## Failed attempts
None.

## Cost
Two GETs, only if a lower epoch has the highest sequence.

## Tests
`ReopenedBackupTest.refusesCopyThatKeptObjectsOfEarlierRestore` failed without the fix.
