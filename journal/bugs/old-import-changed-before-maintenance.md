# A change to a file that release 0.1.0 imported is not detected before maintenance has read the file

- Status: open
- Ids: N8a, K15
- Rank: 2
- Finder: the developer (a model) of [the fix for the other cases](old-import-unchecked-in-old-versions.md), from the code
- Known issue: If a file that release 0.1.0 imported is overwritten with the same size and footer, or is damaged unnoticed by its store, queries give wrong values unless maintenance has read the file before; it reads the files of the latest, the oldest and the tagged versions about a minute after the upgrade.

## Symptom

Shown by a test only. The bundled store notices damage, unless the object was uploaded in several parts and no copy matches its ETag under a usual part size.

## Cause

Release 0.1.0 read only the footer of an imported file. Its entry has the size and the footer's checksum, and the commit's fingerprint has only
the URIs. It recorded no ETag. Page checksums are optional, pyarrow writes none by default, and an overwritten file has its own.

## Fix

None is possible for a change from before the first read. Take two contents A and B with one size and one footer.

1. Release 0.1.0 imports A, and the store later changes it to B.
2. Release 0.1.0 imports B.

Both leave the same warehouse and the same object, on a store whose ETag is no hash that a node can recompute. The ETag of several parts, for one, depends on their sizes, which the store did not keep.
A query must fail in the first history (I11) and return B in the second. A check before the first read has nothing to compare with, and a refusal would hit every intact import of that release.
Page checksums are verified if the file has them.

`RetainedImportScanner` stores the checksums of the files in each tagged version and in the first version of each retained range, a minute after
the collector starts and then every 15 minutes. A file that only versions inside a range reference waits until one of them is the first.

## Failed attempts

None was built. The object's modification time would show an overwrite, but no damage, and every copy of the bucket or repeated upload changes it too, so intact files would be refused.
The entry has no time to compare it with either, and the version of the import has usually expired.

## Cost

The collector lists the tables of each such version once, and reads each such file once. Not measured.

## Tests

`OldImportTest.detectsChangeFromBeforeMaintenance` is expected to fail. `detectsDamageInAFileThatOnlyATaggedVersionReferences` and
`storesChecksumsForTheOldestRetainedVersionAndLetsItExpire` cover the scanner. It was not run on a real cluster.
