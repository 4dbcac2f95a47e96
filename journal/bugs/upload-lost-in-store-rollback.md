# A commit was acknowledged although the store had restarted on a copy without its file

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol and the store

## Symptom

A PostgreSQL transaction copied 8 MiB on a node that was not the sequencer. The only member of the bundled store then restarted on a snapshot from before the `COPY`,
which had every acknowledged commit. `COMMIT` succeeded, and the table gave `DATA_CORRUPTED`, in three of three runs.

## Cause

The [write position](store-restarts-on-old-copy.md) refuses only a client that has seen the lost writes. The writer had, but it attached its data pack and made no further
store request. The idle sequencer had not, and stored the commit.

## Fix

A commit request carries the write position of its node, and the sequencer requires it in its own requests. See [store identity](../store-identity.md).

## Failed attempts

The first fix listed the attempt's prefix, which added a serial LIST to each commit or compaction with uploaded objects.

## Cost

About 45 bytes per commit request.

## Tests

`StoreRollbackTest`, and `UnmountedDiskTest.refusesIdleClientThatRequiresLostWritesOfAnother`.
