# Backups failed while the warehouse's store refused deletes

- Status: fixed
- Ids: atkops-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the operator's tools

## Symptom

While the warehouse's bucket answered deletes with 403, commits succeeded, but every backup failed before it copied anything. It was a regression of [the claims](two-histories-share-backup-location.md), and was never released.

## Cause

`LocationClaims.deleteClaimsBefore` ignored the failures of single keys, but `deleteObjects` throws if the whole request is refused.

## Fix

The backup logs a failed LIST or DELETE of replaced claims, and continues.

## Tests

`DivergedBackupTest.backsUpAWarehouseWhoseStoreRefusesDeletes` fails without the fix. The reproduction holds unchanged.

## Cost

Each backup leaves an empty object until the store accepts deletes again.
