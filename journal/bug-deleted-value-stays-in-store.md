# A deleted value stays in the store after its rewrite and the retention period

- Ids: storage-8
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing stored rows
- Known issue: A deleted value can stay in the store beyond the stated erasure time: for up to 7 days if its commit shared a pack with a by-key or by-value delete of a large table, and, if it is short enough to be in column bounds, in a checkpoint until enough other metadata has become garbage.

## Symptom

Six retention periods after a row was deleted and its table rewritten, its value was still in a pack or in a checkpoint.

## Cause

A pack lives as long as any file in it. Compaction moves aged data files out of packs, but not equality deletes, and one
that affects a large table stays for up to 7 days. It keeps the files of all other tables of its batch.

Separately, column bounds hold short values. A checkpoint that copied them is rewritten only with 8 old packs in a
small, quiet warehouse, or once half of all checkpoint bytes are garbage.

## Fix

An aged delete file must move to its own object with its sequence, its age and its place in the backlog unchanged.
`Change.Compact` cannot express that: it gives the copy a later sequence, which would delete later rows of the same
commit. It needs a new kind of change that older sequencers refuse. Checkpoints need a maximum age for dead file
entries, which the ledger does not record.

## Failed attempts

None.

## Cost

None so far.

## Tests

`ErasureTest.erasesValueWhosePackHoldsPendingDelete` and `erasesValueThatCheckpointCopiedInBounds` are expected to fail.
