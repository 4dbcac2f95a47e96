# An idle node committed a file that only an older copy of the store had

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store

## Symptom

The only member of a bundled store restarted on a snapshot. A node that had been idle since the snapshot took an append of 4 MiB. The store got its own directory back a few seconds later,
and the commit was acknowledged. Every query of the table then gave `DATA_CORRUPTED`, because the data file was in the snapshot.

## Cause

The [write position](store-restarts-on-old-copy.md) refuses only a client that has seen later writes. The idle node had seen none, and staged its file. The sequencer was refused,
and retried its pack until the directory returned.

## Fix

A node proves once that the sequencer finds what it writes (`SharedStoreCheck`). That proof now ends when a response comes from another store process, so the node repeats it before its next sequencer request.
On the snapshot the sequencer cannot confirm it, and the commit is not submitted.

## Failed attempts

None.

## Cost

After a restart of a one-member store, each node writes and deletes a probe object. A node that has written to the snapshot must restart once the directory is back. Speed was not measured.

## Tests

`SharedStoreCheckTest.repeatsCheckOnlyAfterStoreRestart` failed without the fix. `UnmountedDiskTest.countsEachServerStartOnce` covers the S3 client.
With real processes, the append now fails while the store is on the snapshot, its retry on another node commits, and `verify` passes.
