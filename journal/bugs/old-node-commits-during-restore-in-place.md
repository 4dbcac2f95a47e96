# An old node acknowledged commits for 5 s after the start of a restore in place

- Status: fixed
- Ids: a part of backup-4
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** The prefix was lost and restored at the same location, while a node of the old catalog still ran. It acknowledged commits that the restored warehouse lacked, even after a short restore had ended.

**Cause.** The PUT of a pack relied on [a read of the prefix's id](old-node-outlives-backup-restore.md) from the last 10 s.

**Fix.** `IdentityCheckingStore` reads the id while it sends each pack, and the PUT succeeds only with that read. A batch is sealed before the read starts, so every acknowledged commit began before the restore's claim. No clock is involved.

**Failed attempts.** None. A read after the PUT would add a round trip to every commit.

**Cost.** One concurrent GET of 36 bytes for each batch and checkpoint, and a commit waits for the slower request. Not measured.

**Test.** `IdentityCheckingStoreTest.failsAPutRightAfterThePrefixGetsAnotherId` failed without the fix.
