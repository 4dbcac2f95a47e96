# A catalog on an old disk forgets the reads and pins that the store has not recorded

- Status: open
- Ids: the rest of operator-1 (of the round after release 0.3.0)
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** The whole catalog restarts from disks that have every commit, but not the last changes of the retention record. A version that was pinned or read since could expire before that period ended, and its reader got `VERSION_EXPIRED`.
This remains for a read or pin while the store refused writes or did not answer, if its node stopped too, and for a transaction's base or a long read's renewal in the 5 s before both stopped.
The same holds if the version expires in the seconds before that node has reconnected.

**Cause.** A pin changed only the catalog, so no [comparison with the store](old-catalog-loses-tags.md) revealed its loss.

**Fix.** Done for pins and reads. An explicit pin stores an empty object under `pins/` before its answer, [if the store accepts it](pin-fails-while-store-refuses-writes.md). A read that adds its version to the open generation does too, and waits up to 1 s for it. The collector stores the others with its next check of the rotation.
Before its first rotation on a new catalog connection, it pins again what the record lacks. It deletes the objects with their generation.
Each node also compares the record with the one that it saw last, within 3 s of a new catalog connection, and pins again what is missing.

**Why the rest is not fixed.** No fix is possible while cached reads work without the store (O9). These histories leave the same disks and objects:

1. A node serves a cached read of version V while the store is down. The node stops, and the catalog restarts from disks of the moment before the read.
2. Nobody reads V during the same outage. The node stops, and the catalog restarts from its current disks.

If either repeats in every period, V must stay for good in the first (P8), and be erased in the second (M6). So restarting every version's period with the catalog would trade an error for lost erasure.

**Cost.** The first read of an old version in each generation waits for a PUT; a version that was the latest since the last rotation needs none. A pin of any but the latest version takes one more catalog read and a PUT, for which it waits up to 15 s in an outage of the store. The collector lists `pins/` at each rotation, and sends a PUT for each newly pinned range; expiry waits while that fails. Each node reads the record once more after a new connection. Not measured.

**Tests.** `RetentionTest.keepsAPinThatAnOldCatalogLacks` failed without the fix. `keepsTheVersionOfAReadThatAnOldCatalogLacks` and `expiresAPinnedVersionWhileTheCatalogConnectionKeepsChanging` cover the collector.
`keepsTheVersionOfAReadJustBeforeTheCatalogIsLost` and `keepsTheVersionOfAReadJustBeforeTheCatalogAndItsNodeAreLost` were expected to fail, and pass. `ReadPinTest` covers a PUT that hangs.
`keepsTheVersionOfAnUnstoredReadIfTheCatalogAndItsNodeAreLost` is expected to fail.

Two cases of `RetentionTest` run with a new and with a running collector. For a while they had only the new one, and passed with a broken incremental branch of `backUpPins` (atkrestore-4, found by an independent tester, a model).
