# Large metadata delays the erasure of bounds

- Ids: storage-8
- Rank: 3
- Status: open
- Finder: the developer (a model) of [the fix for smaller warehouses](deleted-value-stays-in-store.md), from the code
- Known issue: Above 75 MiB of live metadata (less with a retention period below an hour), a deleted value that is short enough to be in column bounds stays in the store longer than stated, by about 70 minutes per GiB of metadata and at most 12 hours, plus the time to copy that metadata.

## Symptom

Shown by a test only.

## Cause

Removing a dead node from the store takes a copy of all live metadata, the outcomes of keys included, and `ErasureSchedule` limits the average rate of those copies.
They pass through the sequencer, at 512 KiB a commit.

## Fix

Checkpoints must be retired one by one. That needs a record of the dead entries in each, and a way to find its live nodes without a walk of all newer ones.

## Failed attempts

None.

## Cost

None.

## Tests

`ErasureTest.erasesBoundsInTimeBesideLargeMetadata` is expected to fail.
