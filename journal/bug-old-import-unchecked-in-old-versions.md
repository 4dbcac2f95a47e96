# Versions from before the upgrade read a file that release 0.1.0 imported without block checksums

- Ids: N8a
- Rank: 2
- Status: open
- Finder: the developer (a model) of [the fix for later versions](bug-old-import-has-no-checksums.md), from the code
- Known issue: Damage to a file that release 0.1.0 imported gives wrong values if it occurs before maintenance has added the file's checksums, about a minute after the upgrade, or if a query reads a tagged or retained version from before that.

## Symptom

After maintenance, a flipped bit gives `DATA_CORRUPTED` at the latest version and in `verify`, but a wrong value at an earlier version.

## Cause

The checksums are in the file's entry, and the entries of a version never change.

## Fix

Damage from before the checksums cannot be detected. For later damage, a scan would have to look up the checksums outside its version, in an
index that outlives the file's entry for as long as any tag does.

## Failed attempts

None.

## Cost

None.

## Tests

`OldImportTest.detectsDamageInAVersionFromBeforeMaintenance` is expected to fail.
