# Commits of compressible staged files delay every request of their node

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of stored rows

## Symptom

56 Java transactions committed at once, each with 16 small files that held 15 MB of strings apiece. On a node that was
set to 2 cores, `GET /health` took up to 4.7 s, and 168 renewals of intents timed out. No commit failed. No release has this bug.

## Cause

The fix of false-staged-bounds.md decoded up to 16 files for each commit at once, on virtual threads that do not
yield. It reserved no heap, and the limit on large loads did not count them.

## Fix

Each file is decoded as a load of `LoadQueue`. It reserves its heap, and is a large load above 4 MiB of decoded values.

## Failed attempts

None.

## Cost

A file that is stored in at most 1 MiB and decodes to more than 4 MiB can wait behind other large loads, and is then
fetched again. The slowest of those commits took 18 s instead of about 14 s, in one run each on a busy machine.

## Tests

`StagedLoadQueueTest` failed without the fix. In the same workload, `GET /health` took at most 0.8 s, and no renewal timed out.
