# `set-store-endpoints` accepted a store with two histories

- Status: fixed
- Ids: operator-6 (of the round after release 0.3.0)
- Rank: 2
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

A move was rehearsed with `catalog restore` on a copy, and the final copy deleted nothing. The rehearsal's tokens and tags then replaced the warehouse's.

## Cause

The command checked only the id and the last pack.

## Fix

It refuses a store with the marker of a restore whose epoch is above the catalog's, and applies the check of `catalog restore`.

## Failed attempts

None.

## Tests

`ReopenedBackupTest.refusesAMoveToCopyThatKeptObjectsOfEarlierRestore`.

## Cost

The command lists all metadata objects. Not measured.
