# `catalog restore` opened an earlier drill in place of the copy that was made over it

- Status: fixed
- Ids: retest-backup-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of backup and restore

**Symptom.** A warehouse was copied, without deleting, over a prefix into which a backup had been restored. `catalog restore` there gave the drill's rows.

**Cause.** A drill of release 0.3.0 leaves no claim, and a copy may keep the drill's `warehouse-id`. [The check](move-accepts-restored-backup.md) then needed a root of the original at or beyond the drill's first stored sequence. There is none if the original has stored no pack since the backup, or if the drill's cleanup has passed the original's sequence.

**Fix.** A backup has no version markers, and every warehouse that can make backups has one. So `catalog restore` also refuses a complete root from before the backup restore that has a marker. An old node's late pack has one too, but is not complete.
A copy that was interrupted before it had a complete root leaves the drill as the prefix's only whole warehouse, which is opened.

**Failed attempts.** Modification times were not used: a copy tool may skip equal objects, and no decision may depend on the order of wall-clock times.

**Cost.** One more listing of `versions/` for each `catalog restore`.

**Tests.** `ReopenedBackupTest.refusesCopyOfAnIdleWarehouseOverABackupRestoreWithoutAClaim` and `refusesCopyOverABackupRestoreWhoseCleanupHasPassedTheOriginal` failed without the fix. The fixture now writes a marker with each pack, as the sequencer does.
