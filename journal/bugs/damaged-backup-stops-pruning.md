# One damaged backup within `--keep` stops all pruning

- Status: open
- Ids: opstest-3
- Rank: 3
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** After the location loses the manifest or a ledger pack of a kept backup, `backup prune` and the schedule fail with `DATA_CORRUPTED` until that backup is repaired or has expired. Deleted rows can stay for twice `--keep`.

**Cause.** The pruner reads the manifest and ledger of every kept backup to learn which objects must stay, and any failure ends it.

**Failed attempt.** Skipping a backup that was unreadable in two reads [lost repairable backups](pruning-deletes-backup-under-repair.md), which is worse, and was undone.

**Why it is not fixed.** A failed read does not prove a permanent loss: the next backup copies a pack again, and an operator can recover a manifest.
Left to try: while a kept backup is unreadable, delete only objects that an expired backup's ledger shows as dropped before its version. That also needs its tags, which only its manifest has.

**Tests.** `BackupPruningTest.prunesBesideAnUnreadableKeptBackup` is expected to fail. `prunesAnUnreadableBackupOnceItHasExpired` shows that pruning resumes.
