# Copies of deleted values outlive the 7 days

- Status: open
- Ids: K48
- Rank: 3
- Found by: an independent tester (a model), testing the known issues

## Symptom

A deleted value stays in clones, backups, imported files, `restored-imports/`, a versioned bucket and the bundled store's RocksDB files.
It also stays in a pack [whose delete may match a later import of its commit](pending-delete-keeps-pack.md). Query literals are stored under `working-sets/`.

## Cause

Erasure rewrites and deletes the warehouse's own objects.

## Fix

| Copy | Why it stays |
|---|---|
| A clone, a backup | Each promises to keep its rows. Deleting them there would be a loss. |
| An imported file, a bucket's old versions | They belong to the user, and nodes need no right to delete them. |
| Query literals | They leave within 80 minutes after their last use, inside the 7 days. |
| `restored-imports/` | They stand for the user's files, and no cleanup covers that prefix. A fix is possible, and was not attempted. |
| RocksDB's files | Objects of up to 16 KiB stay until a compaction, which an idle store may not run. A fix is possible, and was not attempted. |
| The pack of a pending delete | It stays until the delete's own delay ends and the import is rewritten. |

[Erasure](../../docs/operations/maintenance.md#erasure), [Backup](../../docs/operations/backup.md) and [the store](../../docs/operations/object-store.md) state these limits.

## Tests

`ErasureTest.erasesRestoredImportOfDroppedTable` is expected to fail. No test covers the RocksDB files or the pack.
