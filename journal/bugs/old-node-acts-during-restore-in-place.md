# A paused old node that the restore cannot reach can delete one batch of objects after a restore in place

- Status: open
- Ids: the rest of backup-4
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A node is paused between its check of the prefix's id and a delete. The prefix is lost and restored at the same location. The node resumes and sends that one batch, which can remove restored objects; `lockstep verify` shows them. Its [commits are refused](old-node-commits-during-restore-in-place.md).
On real processes, with SIGSTOP and a proxy that held the delete, the restored table lost its only file. Copying it from `objects/` at the backup's location repaired the warehouse.

**Cause.** [The check](old-node-outlives-backup-restore.md) and the delete are two requests, and S3 has no delete that is conditional on another object.

**Fix.** Done for a paused process on a reachable machine. A backup records the warehouse's URI and its nodes' HTTP addresses. Before a restore to that URI writes anything, `PausedNodeCheck` sends a request to each address of the selected and the newest backup.
It refuses if one accepts the connection and stays silent for 30 s. A node that responds is harmless, because it deletes nothing in a prefix without its id. The same run then gave the refusal, and a whole warehouse once the node was killed.

**What remains.** A node whose machine is suspended or cut off, whose accept queue has filled, or that neither backup names, as in those of release 0.3.0; and a delete that the network delays.
Until the delete arrives, the restore sees what it sees when the old machines are gone, so it could refuse only by refusing every restore in place. The store gets the same request, for the same key and content, as when the object is the original's garbage. The options were:

- The old catalog drops a paused node after 10 s, so it lists only the harmless ones.
- A delete that is conditional on the ETag still matches, because the restored object has the same content. S3 accepts a modification time as a condition only in directory buckets.
- CopyObject is conditional on another object, so cleanup could overwrite garbage with an empty object that has the warehouse id in its key, and then delete on that ETag. That gives up write-once objects, adds a PUT to every delete, and needs conditional deletes, which the bundled store lacks.
- A signature expires after 15 minutes, so a check between signing and sending would bound the delay. Every restore in place would have to wait that long.
- A second pass of the restore finds only the deletes that arrive before it ends.
- Other keys for the restored objects would work. Every stored reference names its key, so all readers, signed URLs and Iceberg exports would need a mapping for good.

None of these was built. Stop the old nodes first, as the manual says, or restore to another prefix.

**Cost.** A restore to the original's URI waits up to 3 s for machines that are gone. The restore cannot tell two stores apart, so a paused node also blocks that URI in another store, as does any other silent server at a node's former address; another prefix is always accepted.

**Tests.** `RestoreInPlaceTest.refusesWhileANodeOfTheSelectedOrNewestBackupIsPaused` failed without the fix. `IdentityCheckingStoreTest.deletesNothingAfterAPauseDuringARestore` is expected to fail.
