# Clones and restores as one small commit

## Problem

A clone or restore copied every entry, and counted one more reference to each file in the ledger. At 50,000 files that took 4.6 and 9.1 s on the sequencer, other commits waited for up to 2.9 s, and above 100,000 it was refused.

## Decision

**The commit references the root of the source's file index, and the ledger is corrected afterwards.** A *source hold* keeps every object of the source's version.
Cleanup adopts the entries in commits of 512, and any node can resume at the key in the manifest. Then the ledger is exact again, and the hold keeps only metadata until the versions that share it have expired.
[The format](../docs/reference/format.md#shared-file-indexes) has the details.

| Option | Verdict |
|---|---|
| A reference count for each subtree | The nodes of an old index lie in packs that the ledger has already dropped, so a restore would have to revive them. Every commit would pay for the counts. |
| A hold for the life of the clone | It keeps files that neither table uses, and their erased rows. |
| Copy in the background, and publish at the end | A clone would not be part of a transaction. |

The total work is still linear in the files. A hold delays the deletion of other tables' objects of that version until the adoption ends.

## Measurements

Single runs on 3 shared cores, with two nodes and the latencies of S3.

| Files | Clone | Restore | p99 of appends to another table |
|--:|--:|--:|---|
| 50,000 | 0.24 s | 0.48 s | 289 ms |
| 200,000 | 0.08 s | 0.15 s | 125 ms during the following 75 s, with 312 adoption commits; 112 ms before |

The machine was busier in the first run. A million files were not tried.

## What went wrong

- Scans cached the nodes of an index by their address alone. A clone and its source then shared their memos of deleted rows, and [gave wrong answers](bugs/clone-shares-deleted-rows.md). The key now includes the table.
- The general simulation rarely had cleanup run between a clone and its adoption. `CloneSimulationTest` does, with pinned versions, and fails if cleanup ignores holds.
