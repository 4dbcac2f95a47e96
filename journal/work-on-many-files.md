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

## Not done

- Verification and a backup run on one node, and an interrupted verification starts over.
- The export of a run whose bounds have moved stays until one of its entries is gone.
