# An Iceberg reader of a clone could read a dropped column

- Status: fixed before any release
- Finder: an independent tester

## Symptom

One commit cloned a table into another dataset and dropped a confidential column. A token for only that dataset could not select the column at any version, but got a signature for the source's file, with all its values.

## Cause

An export referenced files with dropped columns in place. That was harmless while readers had store credentials, and could query the version before the drop.

## Fix

The export rewrites such files. That lasts until compaction has rewritten them, which starts within seconds of the drop.

## Tests

`TableExportTest.exportsNoColumnThatACloneHasDropped` failed without the fix.
