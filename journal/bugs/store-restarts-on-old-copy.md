# Running nodes committed into a store that had restarted on an older copy of its disk

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the commit protocol

## Symptom

The only member of a bundled store restarted on a snapshot that was 3 s old. Running nodes acknowledged 147 more commits in 12 s, on top of missing objects.
Once the member had its own directory again, neither directory was complete, and queries gave `DATA_CORRUPTED`.

## Cause

Nodes commit from cached metadata. [The check for another directory](store-restarts-on-empty-directory.md) compared an id, which a copy shares.

## Fix

Each store process counts its writes in an index row of its own, within the same batch. An unreplicated store reports the process and the count in S3 responses.
A client sends the latest ones back, and gets 503 if the directory has a lower count for that process. This replaces the id.
That [missed a node that had been idle since the snapshot](idle-node-stages-into-old-copy.md).

The commits that only the lost disk had stay lost if it never returns. Another vendor's store that is rolled back is noticed only by a new sequencer.

## Failed attempts

None.

## Cost

One more small row in each index batch, and one row kept for each start of a store process. Speed was not measured.
After a deliberate rollback, nodes and Java clients that have uploaded must restart.

## Tests

`UnmountedDiskTest.refusesClientWhoseLastWriteIsMissingFromSnapshot` failed without the fix. `acceptsIdleClientAfterSeveralRestarts` covers ordinary restarts.
With real processes, commits get 503 until the directory returns, and `verify` passes afterwards.
