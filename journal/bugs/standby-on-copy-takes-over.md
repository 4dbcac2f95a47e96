# A standby with a backup's store endpoint took over, and committed into the backup

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

One standby had the endpoint of a backup, and started together with the other nodes. When the real store paused for 8 s, it replaced the
sequencer and acknowledged a commit. Its packs existed only in the backup, so every query of the latest version then gave `DATA_CORRUPTED`.

## Cause

No sequencer answered the standby's `SharedStoreCheck` at its start, and the writers had already passed theirs with the first sequencer.
A new term read the published root through the node cache, which the last sequencer filled, so it never noticed that its own store lacked it.

## Fix

`Adoption` refuses to start a term unless the node's own store has the published root's pack. Every epoch begins with a new pack, so a copy
that was made before the sequencer started lacks it. A copy that is replicated continuously can pass this check; see `standby-on-replicated-copy.md`.

## Failed attempts

None.

## Cost

One HEAD request at each failover. Not measured.

## Tests

`StoreCopyTest.publishesNothingAlthoughPeersSupplyTheMetadata`, which fails without the fix. With real processes, the commit was lost in three
of three runs before the fix, and is kept after it.
