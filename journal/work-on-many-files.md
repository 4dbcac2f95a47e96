# Work on a table of many files

## Problem

A table of 2 TB has about 50,000 files. Several operations took one round trip for each, with few in flight, or repeated their work for each version.

## Decision

- **Verification** keeps 512 small files in flight, in a sliding window. It reads a small import once, into memory.
- **A backup** asks the store to copy each object, 128 at a time, if the destination is on the same endpoints. Otherwise the node transfers it.
- **The orphan listing** halves a key range that has more than one page, up to 32 ranges.
- **Iceberg exports share manifests.** The entries are divided into runs of about 256, whose ends depend only on the ids of entries (`SharedChunks`). A later version exports only the runs that have changed.
  A manifest for each index leaf was the alternative, but leaves are small, and a split changes their neighbors. Cleanup deletes a run's objects once no retained version has all its entries.
- **An export references a file that lacks an added column,** except for PyIceberg, [which filters such a file wrongly](bugs/pyiceberg-matches-missing-column.md). Its copies are shared between versions.

## Measurements

Single runs with 50,000 tiny imported files, two nodes and the latencies of S3. The nodes and the store shared 3 busy cores, which limited all but the expiry.

| Operation | Before | After |
|---|--:|--:|
| `verify` | 213 s | 48 s |
| First backup, and the next | 558 and 6.7 s | 84 and 5.9 s |
| Expiry by TTL, without a change of its own | 13,800 of 100,000 files in 180 s | 25,000 files in 15 s |
| First Iceberg load | Over 120 s | Over 120 s; a second request took 70 s more |
| `count(*)` after a delete, on a cold node | 13 s | 13 s |
| Three Iceberg loads of 106 MB after `ADD COLUMN` | A copy each | Nothing written |

The first export rewrites every imported file. The `count(*)` reads the whole file index on a new JVM: at 20,000 files it took 4.6 s, and 0.15 s the next time.

## Not done

- Verification and a backup run on one node, and an interrupted verification starts over.
- The export of a run whose bounds have moved stays until one of its entries is gone.
