# A catalog member purged its last synced snapshot, so a power loss destroyed its history

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

The only member of a catalog restarted three times. 17 s later its ext4 file system dropped all unsynced writes. The three remaining
snapshots had 0 bytes, and the member waited with "no member has data". All three snapshots must fall within the kernel's write-back delay.

## Cause

ZooKeeper syncs neither the snapshot of a new leader nor its periodic ones. The purge found them valid in the page cache, and
deleted the older snapshot and its logs.

## Fix

`HistoryFiles.purgeOldFiles` syncs the snapshots first.

## Failed attempts

None.

## Cost

About four syncs every 10 s, mostly of unchanged files. Not measured.

## Tests

`PurgeTest.syncsTheSnapshotsThatReplaceAnOlderOne`, which failed without the fix. The power loss on ext4 destroyed the history in 2 of 2 runs before
the fix, and did not in a run after it.
