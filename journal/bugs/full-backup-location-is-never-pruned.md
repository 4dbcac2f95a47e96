# A location that refused writes because it was full could never be pruned

- Status: fixed
- Ids: opstest-2
- Rank: 3
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** Backups filled a MinIO bucket with a hard quota. Every later backup and pruning failed, although deletes were allowed.

**Cause.** The pruner swaps the index before its first delete, to stop backups in progress. With several endpoints, it also opened the location with a write.

**Fix.** If the index cannot be written, the pruner first makes a pass without the swap, which also keeps the objects of every manifest that the index does not list.
A backup stores its manifest before it checks that its versions are retained, so either the pruner sees the manifest or that check fails. The ordinary pruning follows once the store accepts writes.

**Limits.** Copies of imported files wait for the swap, because a backup in progress can reuse them. If the rest frees too little, the error says to raise the quota.
An unreadable unlisted manifest or ledger stops this pass, because [a repair may be in progress](pruning-deletes-backup-under-repair.md).

**Failed attempts.** The first fix deleted only objects that were absent from the newest backup's whole ledger. That is safe too, but cleanup lags, so on MinIO it freed 11 of 55 MB, and the quota of 40 MiB stayed exceeded.
A reserve object was not built: MinIO counts usage late, so a bucket can exceed its quota by any amount.

**Cost.** One more index write for each pruning. While writes are refused, expired backups are listed but lack objects, and `backup verify` reports them. A pruning with a longer `--keep` [works beside them](damaged-backup-stops-pruning.md), and leaves them listed.

**Tests.** `BackupPruningTest.prunesALocationThatRefusesWritesUntilSpaceIsFree` and `completesPruningOnceAFullLocationAcceptsWrites` failed without the fix. `keepsTheObjectsOfAPausedBackupAtAFullLocation` fails if unlisted manifests are ignored. `failsABackupThatPausedBeforeItsManifestAtAFullLocation` covers the other order.
