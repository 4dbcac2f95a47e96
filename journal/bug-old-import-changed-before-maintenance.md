# A change to a file that release 0.1.0 imported is not detected before maintenance has read the file

- Ids: N8a
- Rank: 2
- Status: open
- Finder: the developer (a model) of [the fix for the other cases](bug-old-import-unchecked-in-old-versions.md), from the code
- Known issue: If a file that release 0.1.0 imported is overwritten with the same size and footer, or is damaged unnoticed by its store, queries give wrong values unless maintenance has read the file before; it reads the files of the latest version about a minute after the upgrade.

## Symptom

Shown by a test only. The bundled store notices damage, unless the object was uploaded in several parts and no copy matches its ETag under a usual part size.

## Cause

Release 0.1.0 read only the footer of an imported file. Its entry has the size and the footer's checksum, and the commit's fingerprint has only
the URIs. It recorded no ETag. Page checksums are optional, pyarrow writes none by default, and an overwritten file has its own.

## Fix

None is possible for a change from before the first read: a changed file and an intact file with that content leave the same warehouse. The ETag
of several parts depends on their sizes, which the store did not keep, so a mismatch proves no damage.

A file that only a tag or an old version references never gets checksums. For that, maintenance would have to visit those versions too.

## Failed attempts

None.

## Cost

None.

## Tests

`OldImportTest.detectsChangeFromBeforeMaintenance` is expected to fail.
