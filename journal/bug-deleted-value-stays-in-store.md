# A deleted value stays in a checkpoint after its rewrite and the retention period

- Ids: storage-8
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing stored rows
- Known issue: A deleted value that is short enough to be in column bounds can stay in a checkpoint beyond the stated erasure time, until enough other metadata has become garbage.

## Symptom

Six retention periods after a row was deleted and its table rewritten, its value was still in a checkpoint. For a value
in a pack, see bug-pending-delete-keeps-pack.md.

## Cause

Column bounds hold short values. A checkpoint that copied them is rewritten only with 8 old packs in a small, quiet
warehouse, or once half of all checkpoint bytes are garbage.

## Fix

Checkpoints need a maximum age for dead file entries, and the ledger does not record which checkpoint has one. Without
that, meeting the stated time means copying all live metadata several times in each retention period.

## Failed attempts

None.

## Cost

None so far.

## Tests

`ErasureTest.erasesValueThatCheckpointCopiedInBounds` is expected to fail.
