# A restore failed, or left a table unreadable, after a URI was imported twice

- Status: fixed before any release
- Finder: an independent tester

## Symptom

A job overwrote one file, truncated its table and imported the file again, six times, with a tag and a backup each time. `backup verify` passed, but the restore ended with `INTERNAL`.
A second run exited 0, and the table's latest version gave `DATA_CORRUPTED`.

## Cause

The backup held each content of the URI, and the restore copied them all to one key. Whichever came first stayed.

## Fix

A manifest lists the newest content first, and the restore copies only that one. Tags of older contents are unreadable, as in the original; an earlier backup restores them.
A key for each content would keep them readable, but every read of an imported file names only its URI.

## Tests

`BackupTest.restoresTheLastImportedContentOfAUri` failed without the fix.
