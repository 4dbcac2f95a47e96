# A restore provided only the last content of a URI that was imported twice

- Status: fixed
- Ids: K8, known-10
- Rank: 3
- Found by: an independent tester (a model), testing the known bugs

## Symptom

A job imported a file, and the version was tagged and backed up. The job overwrote the file, which the manual forbids, and imported it again. After a restore the tag gave `DATA_CORRUPTED`, as it does in the original, although the backup had both contents.

## Cause

A restored warehouse redirects reads at the level of the store, where a read names only its URI.

## Fix

If a backup has several contents of one URI, the restore also stores each under `restored-contents/`, named by the entry's checksums. Scans, `verify`, maintenance and later backups resolve an entry's key through `RestoredContents`.
`restored-imports/` still has the last content, so a node of an earlier release reads what it did before. `backup verify` no longer reports such a backup.

## Failed attempts

None. Refusing the backup would leave the warehouse without any until the tag is deleted.

## Tests

`BackupTest.restoresATagWhoseImportedFileWasReplaced` failed without the fix, and replaces the test of the report. `BackupDamageTest.restoresAndBacksUpBothContentsWithOneFooter` covers equal footers and a backup of the restored warehouse.

## Cost

The last content of such a URI is stored twice. One LIST for each node's first read of an imported file, and for each backup or verification with imports.
