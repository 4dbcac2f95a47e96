# One damaged backup within `--keep` stopped all pruning

- Status: fixed
- Ids: opstest-3
- Rank: 3
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** After the location lost the manifest of a kept backup, `backup prune` and the schedule failed with `DATA_CORRUPTED` until that backup had expired.

**Cause.** The pruner reads the manifest and ledger of every kept backup, and any failure ended it.

**Fix.** It skips a backup that is damaged in two reads, with a warning. A damaged newest backup still ends it, because the expired ones may then be the only whole ones; the next backup lifts that.

**Failed attempts.** None.

**Cost.** The objects that only the damaged backup needs are deleted, so recovering its lost object by hand no longer repairs it after a pruning.

**Tests.** `BackupPruningTest.prunesBesideAnUnreadableKeptBackup` failed without the fix. `keepsEarlierBackupsWhileTheNewestIsUnreadable` covers the exception.
