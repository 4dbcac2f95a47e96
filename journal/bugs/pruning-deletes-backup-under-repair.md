# Pruning deleted the data of a kept backup whose damage was being repaired

- Status: fixed
- Ids: atkbackup-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of backup and pruning

**Symptom.** One pack of a kept backup was damaged or lost at the location. A pruning ran before the next backup had stored it again, and deleted the only copy of that backup's rows. No release had this bug.

**Cause.** An [attempt at another bug](damaged-backup-stops-pruning.md) took two failed reads for a permanent loss, and kept no objects for that backup. But a repair deletes the copy before its PUT, and the next backup copies any lost pack that the warehouse has.
At a full location, the pruner skipped a backup in progress in the same way.

**Fix.** That attempt is undone: the pruner keeps every object that an unreadable backup can need.

**Failed attempts.** None.

**Cost.** The other bug was open again, until its second fix.

**Tests.** `BackupPruningTest.keepsTheObjectsOfABackupThatIsRepairedLater` and `keepsTheObjectsOfAPausedBackupAtAFullLocation` failed without the fix.
