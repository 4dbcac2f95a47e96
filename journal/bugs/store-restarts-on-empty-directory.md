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

An unreplicated store answers 503 to a client that has seen writes which its directory lacks (`StoreMatcher`). Commits resume when the directory returns.
The first fix compared a random id of the directory, and so [missed an older copy](store-restarts-on-old-copy.md).

## Failed attempts

None.

## Cost

One header each way with an unreplicated bundled store. If such a store is rebuilt from a backup at the same URL, Java clients that have uploaded to it must restart, like the nodes.

## Tests

`UnmountedDiskTest.refusesEarlierClientUntilItsDiskReturns`, which fails without the fix.
With real processes, commits now get 503 until the directory returns, and `verify` passes afterwards.
A later test found `client-keeps-id-of-empty-store.md`.
