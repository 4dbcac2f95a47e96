# Large metadata delayed the erasure of bounds

- Ids: storage-8
- Rank: 3
- Status: fixed
- Finder: the developer (a model) of [the fix for smaller warehouses](deleted-value-stays-in-store.md), from the code

## Symptom

Above 75 MiB of live metadata, a deleted value in column bounds stayed about 70 minutes longer per GiB, and at most 12 hours. Shown by a test only.

## Cause

Removing a dead node from the store took a copy of all live metadata, the outcomes of keys included, and `ErasureSchedule` limited the average rate of those copies.

## Fix

[Only the checkpoints with dead nodes are rewritten](../checkpoint-erasure.md), and the interval no longer depends on any size.

## Failed attempts

None.

## Cost

Changes that touch most checkpoints of a large warehouse now copy them more often.

## Tests

`ErasureTest.erasesBoundsInTimeBesideLargeMetadata` and `rewritesOnlyCheckpointsWithDeadNodes` fail without the fix. `CheckpointRetirementTest` covers concurrent commits.
