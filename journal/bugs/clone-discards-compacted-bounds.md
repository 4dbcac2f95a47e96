# A clone discarded the bounds of files that release 0.1.0 had compacted

- Status: fixed
- Ids: atkrestore-1
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backups and upgrades

## Symptom

After a clone, a table restore or a new materialized view, no filter skipped such a file, and maintenance copied the whole table. No answer was wrong, and no release had this bug.

## Cause

Readers [discard a client's description](stored-false-value-list.md) unless `FileEntry.isRewritten`. That compared the object's version with the entry's id, which those operations renew.

## Fix

It compares it with the version of the sequence, which is the one that compaction read. An output is newer than that, and a kept input is not. Both values survive a clone, so this also covers stored entries.

## Failed attempts

None was built. A mark on new entries would miss the clones and views of earlier releases.

## Tests

`UncheckedDescriptionTest.keepsTheDescriptionsOfNodes` failed without the fix.

## Cost

None.
