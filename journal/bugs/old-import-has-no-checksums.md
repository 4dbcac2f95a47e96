# Damage to a file that release 0.1.0 imported gives wrong values

- Ids: N8a
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known limits of checksums

## Symptom
One bit of such a file flipped after the upgrade. A sum was wrong, and `verify` exited 0.

## Cause
The entries of format version 1 have a checksum of the footer alone, so `ParquetTail.verifyBlocks` has nothing to compare.

## Fix

A major compaction step reads each such file, checks its footer, and commits the same entry with block checksums (`ImportChecksums`). It copies
a file only if a pending delete removes some of its rows. A flag in the manifest's summaries skips the subtrees without such files.
For earlier damage and earlier versions, see old-import-unchecked-in-old-versions.md.

## Failed attempts

None.

## Cost

Each such file is read about twice, once; not measured. A summary has two more bytes. Those of earlier releases lack the flag, so a compactor
reads the manifests that they wrote for tables without a key once an hour.

## Tests

`OldImportTest.detectsDamageAfterMaintenanceWithoutCopyingTheFile`, `keepsAPendingDeleteInEffect` and `givesNoChecksumsToAFileWhoseFooterHasChanged`
failed without the fix.
