# One `backup verify` stopped every node

- Status: fixed
- Ids: backup-2
- Rank: 1
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

With 5,000 imported files and 300 backups, a node with 512 MiB of heap exited with `OutOfMemoryError`. The CLI then sent the request to the next node.

## Cause

The verifier held all manifests, and each repeats every imported file, tag and token. The pruner held a boxed hash of every object of every kept backup. A task sent no byte before its first progress line.

## Fix

The verifier reads one manifest at a time, and keeps the distinct versions and copies. The pruner takes the location in ranges of 4 million keys, each with a Bloom filter of 22 MB, and deletes in batches.
A task sends its status before it starts, so a client does not repeat it elsewhere.

## Failed attempts

None.

## Tests

`BackupPruningTest.verifiesAndPrunesAWeekOfManifestsThatExceedTheHeap` ran out of memory without the fix. `deletesAllUnneededObjectsInRangesOfAnySize` covers the ranges, and `BackupFaultTest` kills and pauses a pruning before each request.
No location with millions of objects was pruned.

## Cost

The verifier reads each manifest twice, and `version_count` counts a tagged version once. The pruner lists the location twice, and reads the kept backups once for each range. Not measured.
