# A restore provides only the last content of a URI that was imported twice

- Status: open
- Ids: K8, known-10
- Rank: 3
- Found by: an independent tester (a model), testing the known bugs

## Symptom

A job imports a file, and the version is tagged. The job overwrites the file, which the manual forbids, and imports it again. After a restore the tag gives `DATA_CORRUPTED`, as it does in the original, although the backup has both contents. An earlier backup restores it.

## Cause

A restored warehouse redirects reads at the level of the store, where a read names only its URI. Before release 0.3.0, whichever content was copied first stayed, which could break the latest version too.

## Fix

Partly done. A restore copies the newest content, and `backup verify` reports a backup that needs another. A key for each content needs every reader of imported files to pass the entry's checksums to the store, which was not built.
Refusing the backup would leave the warehouse without any until the tag is deleted.

## Failed attempts

None.

## Tests

`BackupTest.restoresATagWhoseImportedFileWasReplaced` is expected to fail. `reportsATagWhoseImportedFileWasReplaced` and `restoresTheLastImportedContentOfAUri` cover the rest.

## Cost

`backup verify` exits with 1 until such backups are pruned.
