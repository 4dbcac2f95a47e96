# A transaction misses its own deletes and upserts after maintenance

- Ids: storage-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

A transaction deleted 20 rows and still counted 13 of them. Its next UPDATE wrote them back. Compaction had run since
its base, and another session had scanned the table.

## Cause

A deletion memo records the pack sequence of its manifest, and a scan skips the index subtrees of older packs.
Maintenance keeps the content version, so a transaction found a memo from a manifest after its base. Its own index nodes
are numbered from its base, and were skipped.

The review of the other caches found one more collision. Decoded imports are cached by table, schema id and column ids,
which two uncommitted schemas can share with different decimal scales. The binder's caches are keyed by SQL text and by
the content of schemas.

## Fix

`Subtree.mayHoldChangesSince` never skips a provisional node. An import in a provisional node has its own cache key.

## Failed attempts

None.

## Cost

A transaction decodes its own imports again in each statement. Not measured.

## Tests

`RandomScanTest.matchesModelInTransactionsDuringMaintenance` and
`ScanCacheTest.sharesNothingDecodedForUncommittedImport` failed without the fix. The reproduction holds.
On the previous release, the first of them gives wrong rows with each of its 8 seeds.
