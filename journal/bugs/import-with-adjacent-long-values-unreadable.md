# An imported file with adjacent long values is accepted, but its column cannot be read

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of stored rows

## Symptom

A pyarrow file with default settings had 500,000 rows, of which 6,000 adjacent ones held 75 kB. Its import succeeded,
and each query of that column got `LIMIT_EXCEEDED`. With the long rows spread evenly, it was readable.

## Cause

`FileFooter` divided a large chunk by the lengths of its values only in Lockstep's own files. An import was divided by
row count, so one segment held all long values.

## Fix

Imports are divided in the same way. `PagePermit` lets one thread for each GiB of heap hold a page of 16 MiB or more
that is not streamed.

## Failed attempts

Dividing the import was not enough. Its segments each decompressed the same Snappy pages of 77 MB at once, and the node
exited.

## Cost

Opening an imported file reads each of its string or blob chunks above 128 MiB once. Large pages are decoded by fewer
threads, and a thread keeps its permit while it fetches the rest of its segment. On a busy machine, the rewrite of an
import with 450 MB in pages of 77 MB was unfinished after 50 s, and had finished within that time before (one run each).

## Tests

`LargeRowGroupTest.readsImportWithAdjacentLongValues` and `LargePageConcurrencyTest` failed without the fix. The
reproduction's query gives the right answer. The rewrite of its file is in long-values-fail-rewrite.md.
