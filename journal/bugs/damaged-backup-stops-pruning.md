# One damaged backup within `--keep` stopped all pruning

- Status: fixed
- Ids: opstest-3
- Rank: 3
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** After the location lost the manifest or a ledger pack of a kept backup, `backup prune` and the schedule failed with `DATA_CORRUPTED` until that backup was repaired or had expired. Deleted rows could stay for twice `--keep`.
So did a pruning with a long `--keep` after one with a short `--keep` at a [full location](full-backup-location-is-never-pruned.md).

**Cause.** The pruner reads the manifest and ledger of every kept backup to learn which objects must stay, and any failure ended it.

**Fix.** An unreadable backup may need any object, except one that had left the ledger before it. `RemovedKeys` finds those: an expired backup has the object, and the whole ledger of the last readable backup before the unreadable one lacks it.
That needs neither the unreadable backup's tags nor a clock. The pruner deletes only those objects and the expired manifests, and logs a warning.

**Limits.** Copies of imported files, and of interrupted backups, stay until the backup is repaired or has expired. An unreadable newest backup still stops pruning, because an expired one may be the last that can be restored; the next backup ends that.

**Failed attempt.** Keeping no objects for a backup that was unreadable in two reads [lost repairable backups](pruning-deletes-backup-under-repair.md), and was undone.

**Cost.** Only beside an unreadable backup: each range also reads the expired backups and one whole ledger, and holds 8 bytes for each key that it can delete. Not measured.

**Tests.** `BackupPruningTest.prunesBesideAnUnreadableKeptBackup` (a lost manifest, and a lost pack), `keepsTheTaggedObjectsOfAnUnreadableBackup`, `keepsTheObjectsOfABackupThatIsRepairedLater`
and `prunesWithALongerPeriodAfterAFullLocationLostExpiredObjects` failed without the fix.
