# A commit of thousands of staged files outlasts the client's timeouts

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a developer (a model), testing large staged commits on the `s3-slow` store

## Symptom

A Java transaction of 5,000 appends of one small file each ended with `OUTCOME_UNKNOWN` after the client's retries. `989b95bc` committed it in 2 s.
One append of 10,000 files took 69 s instead of 9 s. Each ran once, on a busy machine. No release has this bug.

## Cause

The node [reads each staged file](false-staged-bounds.md). It read at most 16 at once, and only those of one operation.

## Fix

`TailPrefetcher` reads up to 128 tails, of at most 32 MiB in all, ahead of the operations of a commit or a preview. After the 15 s of inspection,
only the required columns of a small file are decoded, as for a large one.

## Failed attempts

None.

## Cost

The tails count as buffers of the memory budget. A preview reads the tail of a large file even if its description is cached. The keys of large
files are still read one operation at a time. Before the fix, an upsert of 100 files with 40 million rows took 17 s, and an append of 3,000 files of 0.9 MB took 22 s.

## Tests

`StagedPrefetchTest.readsFilesOfManyOperationsConcurrentlyAndOnce` needs 100 reads at once, which one file per operation gives only with the prefetch.
`ClientFilesTest.decodesNoOptionalColumnOfSmallFileAfterTheDeadline` covers the deadline.
