# A standby on a continuously replicated backup took over, and committed into it

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

All nodes started together, one with the endpoint of a backup that received each new object within a second. When the store paused for 8 s,
that standby took over and acknowledged a commit. The original then gave `DATA_CORRUPTED`.

## Cause

The backup held the root's pack, so the term could start. The standby had found that the sequencer used another store, but that only
failed its own requests: it stayed ready and a candidate.

## Fix

`StoreWatch` repeats the comparison until a sequencer has answered it, and stops the node on a mismatch, as a refused start does.
For the first sequencer, which has no one to compare with, see `first-sequencer-on-current-copy.md`.

## Failed attempts

None.

## Cost

The comparison happens within a second of a sequencer's start, instead of with the first request.

## Tests

`WarehouseIdentityTest.stopsOnACopyOfTheStoreIfItStartedBeforeTheSequencer`, which fails without the fix. It replaces a test that such a node
commits nothing, which `SharedStoreCheckTest` now covers. With real processes, the commit was lost in two of two runs before the fix, and is kept after it.
