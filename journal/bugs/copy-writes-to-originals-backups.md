# An opened copy of the prefix wrote into the original's backups

- Status: fixed before any release
- Finder: an independent tester

## Symptom

An operator opened a copy of the prefix with `catalog restore`, with the same `backup-*` options, and changed rows in it. A later restore from the original's backup location exited 0 with the copy's rows, even after a new backup of the original.

## Cause

A copy has the warehouse id and the schedule of its original, so it added backups to the same location, and could prune it. A restore takes the highest version.

## Fix

The access log already recognizes a copy, to disable its tokens. It now records a random copy id in the same entry, and a location belongs to the warehouse id and the copy id.
The catalog's id would not do: it also changes when the original's own catalog is restored. The copy's schedule fails instead of ending, so that the alert fires if the copy has replaced the original.

## Tests

`BackupRestoreTest.refusesTheOriginalsLocationToACopyOfThePrefix` failed without the fix.
