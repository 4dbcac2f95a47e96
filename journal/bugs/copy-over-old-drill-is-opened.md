# `catalog restore` can open an earlier drill in place of the copy that was made over it

- Status: open
- Ids: retest-backup-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of backup and restore

**Symptom.** A warehouse is copied, without deleting, over a prefix into which a backup was restored. `catalog restore` there gives the drill's rows. A move to that prefix is refused.

**Cause.** A drill of release 0.3.0 leaves no claim, and a copy may keep the drill's `warehouse-id`. [The check](move-accepts-restored-backup.md) then needs a complete root of the original at or beyond the drill's first stored sequence. There is none if the original has stored no pack since the backup, if the copy is incomplete, or if the drill ran until cleanup had deleted its packs up to the original's sequence.

**Fix left to try.** Compare the objects' modification times, which show that the original's packs were written after the drill's.

**Test.** `ReopenedBackupTest.refusesCopyOfAnIdleWarehouseOverABackupRestoreWithoutAClaim` is expected to fail.
