# A Java client whose first upload reached an unmounted store is refused until it restarts

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

The store restarted without its volume, and a new client uploaded a file to it. After the volume returned, nodes and earlier clients committed again.
That client's next upload failed with "the store has restarted on another data directory". Nothing is lost.

## Cause

`WritePositionInterceptor` keeps the position of that directory, and `LockstepClient` keeps its store client. Unlike a node, a client does not check `warehouse-id` first.
The bug came with the fix of `store-restarts-on-empty-directory.md`, which lost commits.

## Fix

A client sends the position only after a commit has shown that nodes find its uploads, and the store has not restarted since that upload.
Until then it accepts any directory, as a new client or a `StagingHandle` does. No commit depends on the client's check, because the node reads each staged file.

## Failed attempts

None.

## Cost

Before a client's first commit of rows, an upload to the wrong directory is not refused. If the right one returns during that commit's retries, the commit fails for a missing file and applies nothing.

## Tests

`UnmountedStoreTest.commitsAfterVolumeReturns` failed without the fix, on real processes. `refusesUploadOfClientThatHasCommitted` checks that the protection remains.
