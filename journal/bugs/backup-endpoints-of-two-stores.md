# Two stores in `backup-endpoints` split a backup

- Status: fixed
- Ids: backup-12
- Rank: 2
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

A backup succeeded with its index in one store and some objects in the other. No list of endpoints restored it.

## Cause

Only `store-endpoints` were verified, and a location had two clients.

## Fix

A location has one client, which verifies its endpoints when it opens. A restore also needs an answer from each, because the others could be those of an outdated copy.

## Failed attempts

None.

## Tests

`BackupTest.verifiesTheEndpointsOfALocationFirst` failed without the fix.

## Cost

With several endpoints, each backup command writes a probe, [unless it only reads and the store refuses that](read-only-backup-location.md). It waits up to 5 s for an endpoint that is frozen, and leaves its empty probe behind if one is down. Not measured.
