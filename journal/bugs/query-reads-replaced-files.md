# Cleanup deletes the files of a running query

- Ids: storage-9
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

A streamed query that outlasted the retention period was aborted with `DATA_CORRUPTED`.

## Cause

While a node decoded a compaction's output, scans read the compaction's inputs from its cache instead. The query's lease
holds only its own version, which does not have those files. Once they left the cache and the store, the scan failed.

## Fix

A scan reads only the files of its own version. The substitution is removed. Holding the inputs was considered: the
scanner does not know whether the version of its prepared view is still retained, and asking the catalog would cost more
than the substitution saves.

## Failed attempts

None.

## Cost

A query that arrives between a compaction's commit and the decoding of its output decodes that output itself. Large
outputs are still preloaded before the commit. Not measured.

## Tests

`CommitFollowerTest.readsNoCompactionInputWhileOutputIsBeingDecoded` failed without the fix. It replaces
`servesCompactionInputsUntilOutputIsDecoded`, which asserted the substitution. The reproduction holds.
