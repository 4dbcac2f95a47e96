# A backup to a copy of a location ended the backups at the original

- Status: fixed
- Ids: atkops-2
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the operator's tools

## Symptom

After one backup to a copy of a location, every backup and pruning of the original was refused as "another history". It was a regression of [the claims](two-histories-share-backup-location.md), and was never released.

## Cause

The copy had the original's `location_id`, so its backup deleted the original's claim.

## Fix

A claim records its location's URI. A backup at another URI still checks the claim, but then takes a new `location_id`. A copy that lacks the original's last backup [is still refused](backup-claims-refuse-stale-copies.md).

## Tests

`DivergedBackupTest.continuesALocationAfterBackupsToItsCopy` fails without the fix. The reproduction holds unchanged.

## Cost

One more field in the index. A location that moves leaves one empty object in the warehouse.
