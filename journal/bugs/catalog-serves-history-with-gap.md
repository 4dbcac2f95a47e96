# A truncated older log gives a catalog member a history with a gap

- Ids: history-3, operator-3, operator-15
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol and the catalog, and another testing the operator's tools

## Symptom

One of three members lost the tail of an older log. After a full restart it accepted a revoked token. A deleted intent came back, and its commit was applied twice.

## Cause

ZooKeeper's replay continues with the next log after a short one, so the member had the same last zxid as the others, and kept its own copy.
A new log starts in a new epoch at each restart, so the zxids do not show the gap. Recovery did not look up an inherited intent's key.

## Fix

- A member takes a snapshot before it becomes ready, so no replay needs the logs from before a restart. It does not take it before it has
  caught up, because a leader could then truncate transactions that the snapshot holds.
- `GapDetector` makes every gap that zxids and snapshot names can show count as a corrupt disk.
- A new sequencer deletes each inherited intent whose key has an outcome.

A majority vote on a hash of the final tree was rejected: members stop at different zxids, so the damaged one can be the most advanced.

A disk of the previous release has no such snapshot. So a replay also
refuses to enter a new epoch from a log that ends inside a record. [The loss of whole records](old-catalog-log-loses-whole-records.md) there needs a comparison of the members.

## Failed attempts

None.

## Cost

One snapshot at each start; not measured. No change of format or protocol.

## Tests

`DiskFailureTest.keepsEveryWriteAfterTheTruncationOfAnOlderLog`, `HistoryFilesTest` and `OldCatalogTest.deletesAnInheritedIntentWhoseKeyHasAnOutcome`
failed without the fix. The three reproductions hold.
