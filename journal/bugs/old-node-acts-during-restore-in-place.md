# An old node can still commit or delete at the start of a restore in place

- Status: open
- Ids: the rest of backup-4
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** The prefix is lost and restored at the same location, while a node of the old catalog still runs. For up to 5 s, that node acknowledges commits that the restored warehouse lacks, like all others since the backup. If it was paused between its check of the id and a delete, it sends that one batch, which can remove restored objects; `lockstep verify` shows them.

**Cause.** [The check of the prefix's id](old-node-outlives-backup-restore.md) and the write are two requests, and S3 has none that is conditional on another object.

**Why it is not fixed.** A read of the id after each PUT would close the first window, and add a round trip to the store to every commit. It was not built. No check in the old process can close the second. Stop the old nodes first, or restore to another prefix.

**Tests.** `IdentityCheckingStoreTest.failsAPutRightAfterThePrefixGetsAnotherId` and `deletesNothingAfterAPauseDuringARestore` are expected to fail.
