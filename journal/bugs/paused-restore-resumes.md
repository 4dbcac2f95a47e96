# A paused `backup restore` that resumed made a later `catalog restore` drop every commit

- Status: fixed
- Ids: backup-1, backup-11
- Rank: 1
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

A restore was paused, run again, and the warehouse was used. The first run resumed and stored a pack. A later `catalog restore` exited 0 with the backup's rows alone.
A restore that was killed at its last step could not be run again.

## Cause

Each run chose its own epoch, above all stored ones, and its own version, and replaced `retained/`. It deleted its claim before it bound the catalog.

## Fix

The claim's conditional PUT decides the backup, the warehouse id, the version, the epoch and the time, and the claim stays (`WarehouseFork`). All runs store identical objects, and none deletes one.
A run refuses a prefix that a sequencer has continued. The epoch includes the time in milliseconds, so a run from before the prefix was emptied cannot outrank a later restore either.
A rerun continues the claimed backup, even if the location has a newer one. Probes and directory markers do not count as content.

## Failed attempts

None.

## Tests

`BackupFaultTest` kills and pauses a restore before each of its store requests. `keepsLaterCommitsWhenAPausedRestoreResumes` failed without the fix.

## Cost

One object that is never deleted, and three more bytes for each epoch that the metadata of a restored warehouse names. A restore that release 0.3.0 began must start again in an empty prefix. Speed was not measured.
