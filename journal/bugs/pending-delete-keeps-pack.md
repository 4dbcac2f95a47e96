# A pending delete keeps the deleted rows of its pack in the store

- Ids: storage-8
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

Six retention periods after a row was deleted and its table rewritten, its value was still in a pack. The commit that
wrote the row had also deleted a row of a large table by key.

## Cause

A pack lives as long as any file in it. Compaction moved aged data files out of packs, but not equality deletes, and one
that affects a large table stays for days.

## Fix

A minor round copies each aged delete file to its own object (`PackedDeletes`). It commits a `Change.Compact` as of the
delete's own version, so the copy has the last sequence of that version. The order of deletes does not matter, so only
rows that the same commit wrote after the delete could notice. A delete waits until no such file may match it, because
compaction gives those files later sequences.

The format is unchanged, and a sequencer of the previous release applies the change rightly too. It restarts the
delete's delay once, whereas this one keeps the delete's time.

## Failed attempts

None.

## Cost

One GET and one PUT for each delete file that is still pending when its pack has aged. A copy no longer counts as
backlog, so none is made while a table has 1,024 pending deletes. Not measured.

A delete stays in its pack while a file that its own commit imported after it, and that it may match, is not rewritten.

## Tests

`ErasureTest.erasesValueWhosePackHoldsPendingDelete` failed without the fix, and
`keepsRowThatFollowsMovedDeleteInItsCommit` fails if a delete does not wait. The reproduction holds with `--case=pack`.
