# A file that release 0.1.0 imported was read unchecked in old versions, and before maintenance

- Ids: N8a
- Rank: 2
- Status: fixed
- Finder: the developer (a model) of [the fix for later versions](old-import-has-no-checksums.md), from the code

## Symptom

A bit that flipped on the store's disk before maintenance had run gave a wrong sum. After maintenance, it gave `DATA_CORRUPTED` at the
latest version, but a wrong value at an earlier one.

## Cause

The checksums were only in the file's new entry, and the entries of a version never change. The bundled store served an object of an earlier
release without a check, although it has its ETag.

## Fix

- A node sends `x-amz-checksum-mode: ENABLED` with each GET of a foreign object. For such a request, the bundled store compares an object without block
  checksums with its ETag, and keeps the block checksums of a matching copy in memory. That also finds damage from before the upgrade. The node
  cannot do this itself: on another store, an ETag need not be a hash of the content.
- Before compaction reads such a file, it stores its block checksums under `import-checksums/`. Scans and `verify` look them up for an entry that has none.

The store does not treat all its old objects so, because one bad bit would then make a whole pack unreadable.
What remains is in old-import-changed-before-maintenance.md.

## Failed attempts

The store now tries several part sizes for an ETag, which delays the repair of a damaged copy. A repair then sometimes asked one peer before that had
caught up, and the other after it had stopped, by the code; `DamagedContentTest` timed out once. A repair now asks the peers a second time.

## Cost

Each member of the store reads an old imported object twice at its first GET, and again after a restart. The objects under `import-checksums/`, of about 0.5 KiB
for a file of up to 512 MiB, are never deleted. Until one exists, each read of its file makes one more request. Reads of such a file are aligned to
the larger blocks of an import. None of this was measured.

## Tests

`OldImportTest.detectsDamageInAVersionFromBeforeMaintenance` was expected to fail, and passes. `detectsDamageInAVersionFromBeforeTheFileWasRewritten`,
`DamagedContentTest.refusesDamagedImportWithoutBlockChecksums` and `servesTheIntactCopyOfAnImportWithoutBlockChecksums` fail without the fix too.
The reproduction holds.
