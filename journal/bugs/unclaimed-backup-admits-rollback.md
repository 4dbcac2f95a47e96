# After a backup without a claim, a rollback gave backups that could not be restored

- Status: fixed
- Ids: tops-3
- Rank: 2
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

A backup succeeded while the warehouse's store refused writes. The disks were then rolled back to an earlier snapshot. Once the new history had passed that backup's version, its backups exited 0, and their restores gave `DATA_CORRUPTED: checksum mismatch`.

## Cause

A backup whose claim the store refused kept the [previous claim](two-histories-share-backup-location.md), which the snapshot also had. The second history then skipped the keys that the first had stored.

## Fix

Such a backup records the latest root pointer in the catalog (`RootClaims`) and in the location's index, before it copies anything. Until the next stored claim, a backup, a pruning or a new schedule is refused unless
the catalog has that entry, or the store has that pointer's head with its checksum. The second test admits a catalog that was restored in between.

## Rejected designs

The head alone is no evidence once cleanup has deleted it. Comparing the existing copies with the warehouse would leave two histories at the location, and pruning assumes that the backups of one epoch extend each other.

## Tests

`DivergedBackupTest.refusesAHistoryThatLacksTheBackupOfAFullStore` fails without the fix. Two more cases continue the location after the version has expired, and after a catalog restore. The reproduction holds unchanged.

## Cost

One empty catalog entry, never deleted, for each root pointer that is backed up while the store refuses the claim. The index has a new field, which earlier releases ignore.
A warehouse needs a new location if it loses its catalog after such a backup, and makes no other before cleanup has deleted that head.
