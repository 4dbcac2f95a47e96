# A clone of a cluster's disks can take the original's backup location

- Status: open
- Ids: opstest-4 (the remainder)
- Rank: 3
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

If a clone of both the store's and the catalog's disks backs up before its original does, by command or by the cloned schedule, it keeps the location.
The original's backups then fail with an error until they get a new location. Its earlier backups stay whole until the clone prunes them, but a restore without `--backup-id` selects the clone's.

## Cause

The clone has every id and every object of the original, so the location cannot tell it from the original after a move of its directory or a change of its ports.

## Why it is not fixed

No fix is possible while a moved cluster keeps its location. The cluster is stopped, and its disks are copied and started at other addresses:

1. The former disks are never started again. The copy's scheduled backup must succeed (BK5).
2. The former disks are started after that backup, which must have been refused.

Up to that backup, every process receives the same messages in both. A refusal in both would end the backups of every moved cluster, and a later takeover by the former addresses would hand the location to disks that were started by mistake.

## Attempts

[The claims](two-histories-share-backup-location.md) keep the second history out, but cannot know which is the original.
Not built: a new copy id for each new address would end the location, and disable the tokens, of a cluster that has only changed its ports. `cluster up` could look for the directory that its config files name, which covers only clones on the same machine.
A backup could ask the [node addresses](old-node-acts-during-restore-in-place.md) of the last one whether the original runs. That misses an original that is still stopped for the copy, and the address may be another cluster's by then.

## Tests

`DivergedBackupTest.keepsTheLocationForTheOriginalIfTheCopyBacksUpFirst` is expected to fail.
