# A cached table name moves a declared read to another table

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester's checker (written by a model), testing a recorded history of the core

## Symptom

Of 14,570 commits under racing DDL, one committed although a row of its declared read had changed after its base.
Another was refused for a row of a table that it had not read. In both, two tables had swapped names before the base.

## Cause

The node's schema cache still mapped the name of the read to the table that the commit wrote under its new name.
`ReadTracker` merges reads and writes by table id, and gave the read the name of the write. The sequencer thus never saw the stale name, and checked the wrong table.

## Fix

If two names resolve to one table while cached names are in use, the commit is bound again on its snapshot.

## Failed attempts

None.

## Cost

One more binding for such a commit. Not measured.

## Tests

`SchemaCacheTest.refusesAChangedReadOfANameWhoseCachedTableIsWrittenUnderAnotherName` and `acceptsAnUnchangedReadOfANameWhoseCachedTableIsWrittenUnderAnotherName` failed without the fix.
On real processes, a rename, an insert and a commit with a stale read succeeded with `989b95bc`, and get `CONFLICT` now.
