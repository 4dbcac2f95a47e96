# A paused old node can delete one batch of objects after a restore in place

- Status: open
- Ids: the rest of backup-4
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A node is paused between its check of the prefix's id and a delete. The prefix is lost and restored at the same location. The node resumes and sends that one batch, which can remove restored objects; `lockstep verify` shows them. Its [commits are refused](old-node-commits-during-restore-in-place.md).

**Cause.** [The check](old-node-outlives-backup-restore.md) and the delete are two requests, and S3 has none that is conditional on another object.

**Why it is not fixed.** The pause can follow any check in the old process, and the delete can as well be delayed in the network, so only the request itself could be made harmless:

- A delete that is conditional on the ETag still matches, because the restored object has the same content.
- A second pass of the restore finds only the deletes that arrive before it ends.
- Other keys for the restored objects would work. Every stored reference names its key, so all readers, signed URLs and Iceberg exports would need a mapping for good. That was not built.

Stop the old nodes first, as the manual says, or restore to another prefix.

**Test.** `IdentityCheckingStoreTest.deletesNothingAfterAPauseDuringARestore` is expected to fail.
