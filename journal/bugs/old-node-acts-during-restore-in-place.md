# A paused old node can delete one batch of objects after a restore in place

- Status: open
- Ids: the rest of backup-4
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A node is paused between its check of the prefix's id and a delete. The prefix is lost and restored at the same location. The node resumes and sends that one batch, which can remove restored objects; `lockstep verify` shows them. Its [commits are refused](old-node-commits-during-restore-in-place.md).

**Cause.** [The check](old-node-outlives-backup-restore.md) and the delete are two requests, and S3 has none that is conditional on another object.

**Why it is not fixed.** No fix is possible while the restored objects keep their keys. The old node has checked the id, and its delete of key K is delayed in the process or the network.

1. The delete arrives while the prefix is still the original's, and must remove K.
2. The prefix is lost and restored meanwhile, and the delete must not remove K.

The store gets the same request for an object with the same key and content. Until the delete arrives, the restore sees what it sees when no old node runs, so it could refuse only by refusing every restore in place. The options were:

- A delete that is conditional on the ETag still matches, because the restored object has the same content.
- A second pass of the restore finds only the deletes that arrive before it ends.
- Other keys for the restored objects would work. Every stored reference names its key, so all readers, signed URLs and Iceberg exports would need a mapping for good. That was not built.

Stop the old nodes first, as the manual says, or restore to another prefix.

**Test.** `IdentityCheckingStoreTest.deletesNothingAfterAPauseDuringARestore` is expected to fail.
