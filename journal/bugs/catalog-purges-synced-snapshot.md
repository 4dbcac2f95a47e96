# A catalog member purges its last synced snapshot

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol and the catalog

## Symptom

A member started three times within 30 s and then lost power. All three remaining snapshots were empty, and the disk counted as lost.

## Cause

ZooKeeper syncs neither the snapshot of a new leader nor the periodic ones, and the purge judged them from the page cache.

## Fix

`FailStopTxnLog.save` syncs every snapshot, renames it into place and syncs the directory.

## Failed attempts

None.

## Cost

Two syncs for each snapshot, also in an election; not measured.

## Tests

`DiskFailureTest.replacesASnapshotAtomicallyEvenIfZooKeeperAsksForNoSync` failed without the fix. It does not simulate a power loss.
