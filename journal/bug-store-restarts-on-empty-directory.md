# Running nodes committed into a store that had restarted without its volume

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

The only member of a bundled store restarted on an empty directory, as it does before its volume is mounted. Running nodes acknowledged 153 more
commits in 20 s. Once the member had its own directory again, their objects were missing, and queries of the written tables gave `DATA_CORRUPTED` on every node.

## Cause

Every bucket exists in the bundled store, so an empty directory is a working store. Nodes read `warehouse-id` only at their start, and commit from cached metadata.

## Fix

An unreplicated store keeps a random id on its disk, and states it in S3 responses. A client sends each endpoint the first id that it has seen there,
and a store with another id answers 503 (`StoreMatcher`). Commits resume when the directory returns.

An old copy of the directory has the same id. It loses commits in any case, because that disk is their only copy.

## Failed attempts

None.

## Cost

One header each way with an unreplicated bundled store. If such a store is rebuilt from a backup at the same URL, Java clients that have uploaded to it must restart, like the nodes.

## Tests

`UnmountedDiskTest.refusesEarlierClientUntilItsDiskReturns`, which fails without the fix.
With real processes, commits now get 503 until the directory returns, and `verify` passes afterwards.
A later test found `bug-client-keeps-id-of-empty-store.md`.
