# A Java client whose first upload reached an unmounted store is refused until it restarts

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of the store's identity
- Known issue: If a Java client's first upload reaches a bundled store of one member that runs on an empty directory, its uploads get `UNAVAILABLE` after the right directory returns, until the client is created again.

## Symptom

The store restarted without its volume, and a new client uploaded a file to it. After the volume returned, nodes and earlier clients committed again.
That client's next upload failed with "the store has restarted on another data directory". Nothing is lost.

## Cause

`WritePositionInterceptor` keeps the position of that directory, and `LockstepClient` keeps its store client. Unlike a node, a client does not check `warehouse-id` first.
The bug came with the fix of `bug-store-restarts-on-empty-directory.md`, which lost commits.

## Fix

A node would have to send its store's id with each intent, and the client would have to use that one. A client that merely forgot a refused id would upload
to the empty directory, and its commit would then be refused for a missing file, which is not retryable.

## Failed attempts

None.

## Cost

None.

## Tests

`UnmountedStoreTest.commitsAfterVolumeReturns` is aborted while the bug shows.
