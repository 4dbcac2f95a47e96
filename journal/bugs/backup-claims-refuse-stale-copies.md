# Backups were refused at stale copies, and concurrent ones could need a retry

- Status: fixed
- Ids: atkops-2 (the remainder), atkops-3, atkops-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the operator's tools

## Symptom

Each case failed with an error, and damaged no backup.

1. A copy or replica of a location that lacked the original's last backup was refused as "another history". A copy under the same URI in another store shared its original's claims, so only the first to get a backup continued.
2. `set-store-endpoints` accepted a copy of the warehouse that was made before the last backup. Backups and pruning at that location were then refused.
3. Of eight concurrent backups to one location on a store of three members, 10 of 288 failed with a retryable error. Release 0.3.0 had it in 1 of 342, with six.

## Cause

1. A backup deleted the [claim](two-histories-share-backup-location.md) that the copy's index named.
2. A backup changes the warehouse's prefix without a pack, and the catalog had no record of the claim.
3. A refused PUT reads the existing object, to recognize its own retry. The writer of the index's next revision had deleted that object by then, and `StoredRegister.tryReplace` did not take the error for a lost race.

## Fix

1. The warehouse keeps the 10,000 claims before a location's current one: 34 days of a schedule of 5 minutes. A clone or a rollback is recognized by the later claims that it lacks, so the earlier ones admit no other history.
2. The catalog records the key of the last claim (`LastBackupClaim`), and `set-store-endpoints` refuses a store without it, as it does for tags and tokens.
3. `tryReplace` returns false on that error if the register has advanced, so the backup repeats its update. None of 312 then failed, and all were listed.

## Rejected designs

Comparing `backup-claims/` with the former store works only while it answers at a recorded endpoint.

## Tests

`continuesACopyOfALocationThatLacksTheLastBackup` and `refusesAMoveToAStoreThatLacksTheLastClaim` of `DivergedBackupTest`, and `StoredRegisterTest.returnsFalseIfASuccessorDeletesTheRevisionDuringItsPut`, failed without the fixes.
Three cases of `DivergedBackupTest` asserted that only the last claim stays, which was the first cause. They now advance the location by 10,000 claims first, and still assert the exact count.

## Cost

Up to 10,000 empty objects for each location, and one catalog read and write for each backup. A backup whose write to the catalog fails goes on, and a move then checks only the claim before it.
Claims that an earlier build has deleted do not return, and a move checks none until the first backup after the upgrade.
