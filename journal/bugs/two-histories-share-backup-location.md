# Two histories of one warehouse shared a backup location

- Status: fixed
- Ids: opstest-4
- Rank: 1
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

A copy of a local cluster's directory took a backup. The original's next backup succeeded without copying an object, and its restore exited 0 with the copy's rows.
After a rollback of the store and a `catalog restore`, backups also succeeded at the old location, while a restore chose the higher version of the abandoned history.

## Cause

A clone of both the store's and the catalog's disks keeps the warehouse id and the copy id, and so does a rollback. Two clones take the same next epoch, so they write other bytes under equal keys, and a backup trusts every key that the location has.

## Fix

Before a backup copies anything, it stores an empty object with a random name in the warehouse, and names it in the location's index (`LocationClaims`). A backup, a pruning or a new schedule is refused if the warehouse lacks that object.
They are also refused if the location has a version above the latest, which is the only check for a location whose backups are all of release 0.3.0.
If the warehouse's store refuses the PUT, the backup keeps the previous claim, so that a full or read-only warehouse can still be backed up. [A later fix](unclaimed-backup-admits-rollback.md) records such a backup in the catalog.

The first history to back up keeps the location, even if it is the clone: see [cloned-cluster-takes-backup-location.md](cloned-cluster-takes-backup-location.md).

## Rejected designs

Comparing the newest backup's root with the warehouse's version index works only while that version is retained, which a daily backup outlasts.
Reading the new root back from the location finds only collisions in its pack, and neither check finds the objects of the other history's interrupted backup.

## Tests

`DivergedBackupTest`; its three `refuses` tests fail without the fix. The reproduction holds unchanged.
The tests that pause a backup before its update of the index now skip the claim's update (`BackupFixture.createPutMatcher`), so they pause where they did.

## Cost

Each backup makes one more update of the index, and a PUT, two HEADs, a LIST and a DELETE in the warehouse. While a location refuses writes, each attempt leaves an empty object.
A warehouse that loses the object needs a new location. [A later fix](backup-claims-refuse-stale-copies.md) keeps the replaced claims.
