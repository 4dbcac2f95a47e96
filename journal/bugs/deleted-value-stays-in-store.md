# A deleted value stayed in a checkpoint after its rewrite and the retention period

- Ids: storage-8
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

Six retention periods after a row was deleted and its table rewritten, its value was still in a checkpoint. For a value
in a pack of files, see pending-delete-keeps-pack.md.

## Cause

Column bounds and the conditions of deletes hold values, and write summaries hold hashes of keys. A checkpoint was rewritten only with 8 old packs in a
small, quiet warehouse, or once half of all checkpoint bytes were garbage. An idle warehouse kept its last packs, and each new pack repeated the newest summary.

## Fix

Once a commit other than a checkpoint or a cleanup is 1/12 of the period old, the checkpointer retires all packs and checkpoints up to it (`ErasureSchedule`).
A checkpoint commit ends the write summary. If no data has changed since, the packs that repeated the summary are retired at once.

Retiring only the checkpoints with dead entries was rejected without a trial. A reference records only the oldest checkpoint of its subtree, so
finding the live nodes of a later one needs a walk of all newer nodes.

## Failed attempts

None.

## Cost

[A later change](../checkpoint-erasure.md) removed the full copies that this section describes.
While data changes, all live metadata is copied every 5 minutes, and each copy is stored for 1.3 periods. Nodes read the moved nodes again. The interval
grows so that the copies average at most 256 KiB/s, up to 12 hours; see large-metadata-delays-erasure.md. A new sequencer's node makes one copy too.
An entry of a nearly idle warehouse can reach a checkpoint that it did not reach before, so with large metadata its bounds can stay longer than they did.
A tester of this fix (a model) found that the 5 minutes also applied to a long period, so that 30 days would store about 11,000 copies. After a process's first copy, the
interval is now at least 1/12 of the period, up to 12 hours; `ErasureTest.copiesMetadataLessOftenWithLongPeriod` failed without that. Each tag keeps the copy of its version.
Each checkpoint commit can add one write summary. The effect on latency was not measured.

## Tests

`ErasureTest.erasesValueThatCheckpointCopiedInBounds` was expected to fail, and passes. `erasesConditionOfDeleteInLastPacks`,
`erasesKeyHashOfIdleHead` and `erasesBoundsInTimeWithShortPeriod` fail without the fix too. The tests allow 19/12 periods, where they allowed 3.
The reproduction held twice of twice with `--case=bounds`.
