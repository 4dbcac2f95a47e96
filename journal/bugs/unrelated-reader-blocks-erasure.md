# A reader that never stops blocks the erasure of all datasets

- Status: open for small commits and for holds of many versions; fixed for data files
- Ids: N22a, K40
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

While a token kept reading an old version, or kept a transaction or an intent open, the files of dropped tables stayed in the store, also those that it could not read.

## Cause

Every use retained a version of the whole warehouse.

## Fix

Retention by dataset, in two layers. The retained versions mean what they did, and keep all metadata. A second set, of each dataset's readable versions, decides about data files. It too only shrinks, by the same compare-and-swap.

| Concern | Design |
|---|---|
| Holds | Reads, pins, leases and intents carry the token's datasets. Code that names none holds all, so a forgotten path keeps too much. |
| Clones, restores and shared packs | The ledger knows no dataset. Cleanup walks the held datasets at their partial versions, and deletes a dropped data object that none references and no complete version spans. Its commit fails if a restore has revived the object. |
| Reads | A table of an expired dataset gives `VERSION_EXPIRED` when it is opened, so queries, diffs, restores and Iceberg agree. Any token can read the datasets that remain. An exact conflict check needs the whole history of the datasets that it reads. |
| Pins, tags and backups | A pin needs all of its token's datasets, and a tag all. A backup has only the latest and the tagged versions. |
| Exports and `verify` | The exports of expired datasets are deleted. A missing object is a problem only if a complete version or a remaining dataset needs it. |
| Older nodes | No dataset expires before the root pointer has `RETENTION_BY_DATASET`. Until then, an older node that rewrites the record drops the datasets of the holds, which then keep everything. |
| Catalog restore | The readable versions are stored under `readable/` before a deletion. |
| Old catalog disks | A stored pin names no dataset, so it returns as a pin of all, for one period. That also happens after each new catalog connection of a node. |

## What remains

- **Small commits.** A commit of up to 768 KiB lies in a metadata pack, and bounds hold values too. A partial version needs nodes of those packs, and a transaction needs the root in every later one.
  On real processes, a one-row table gave `VERSION_EXPIRED`, but its value stayed in two packs and two checkpoints. Erasing them needs a rewrite of a retained version's metadata, which running reads reference by offset.
- **Holds of many versions.** The walk visits 100,000 versions of a dataset, and whatever is dropped after them stays. Without a bound, one open transaction could exhaust the collector's memory. Closing this needs the datasets in each ledger record.
- **Bounds of the catalog.** Above 64 datasets in a generation or an intent, a hold keeps all. Above 4,096 partial ranges, datasets expire only with their versions.
- A tenant's token without `--read` may read any dataset that gains a policy, at every version, so it holds all.
- Copies of imported files, made for Iceberg, stay as long as their version.

## Failed attempts

- **One set of retained versions with a list of limited uses**, for pins and HTTP queries only. A node of 989b95bc dropped the list, and the reader's objects were deleted. Another served a partial version as whole. A PostgreSQL transaction still kept everything.
  The fix therefore keeps every hold in the old fields too, and waits for a required feature.
- **A bound on a limited token's reads** (`3465313c`). It refused a version five to six periods after it was superseded, and ended long transactions, which weakens P8.

## Cost

A new required feature, which cleanup sets by itself; a node of 0.3.0 cannot start after that. An admin can no longer read, pin or tag a dataset at a version that only other datasets' tokens have used for a period.
While a partial version has dropped data objects, each rotation walks the metadata of the held datasets once per 100,000 such objects, in the cleanup loop. That time was not measured at scale. An intent stores its token's datasets.

## Tests

`DatasetExpiryTest`, the simulation's `DatasetRetentionTest`, and `SharedNamesTest.expiresATableWhileOnlyAnUnrelatedTokenReadsItsVersion`.
`SharedNamesTest.erasesASmallCommitWhileAnUnrelatedTokenReadsItsVersion` is expected to fail.
