# A sequencer whose PUTs hang keeps its epoch

- Ids: leads-8
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing untried leads

## Symptom

While only the sequencer's requests with a body hung, no commit succeeded for 289 s, although two standbys reached the store.

## Cause

`StoreProbe` sent only HEAD requests, so the sequencer reported a reachable store.

## Fix

Once a store call has waited for 2 s, the sequencer probes with writes of 16 KiB. A standby always probes with a write before it takes
over from a live sequencer, so the epoch stays if no node can write.

## Failed attempts

None.

## Cost

Each write probe leaves an object until the next orphan scan. A path that passes 16 KiB but no larger pack needs [another check](large-puts-keep-epoch.md).

## Tests

`FailoverTest.replacesSequencerWhoseWritesAloneHang` failed without the fix; `keepsEpochWhileWritesOfAllNodesHang` is its control. The reproduction holds.
