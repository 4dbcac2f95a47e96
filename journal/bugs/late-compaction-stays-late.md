# Compaction that falls behind over many tables does not catch up

- Ids: none
- Rank: 3
- Status: fixed
- Finder: the developers, in a benchmark with 20,000 tables

## Symptom

At 100 commits/s over 20,000 tables, on three saturated cores and with `--retention 40s`, the backlog grew steadily to 478,000 entries. Compaction removed 600 entries a second,
with 30 PUTs for each of its commits.

## Cause

An output got its own object if any input had reached the maximum age in its pack, which holds for every table once a round is late. Each of those PUTs blocked one of the
three rewrite threads, so the node made 28 a second, and the next round was later still.

## Fix

An output stays in the round's pack if the table still has new files. The pool starts further rewrites while others wait for the store.
In the same run, compaction then removed 4,700 entries a second with 1.2 PUTs per commit, and the backlog fell from 187,000 to 55,000. The two changes were not measured apart.

## Failed attempts

None.

## Cost

Up to one waiting rewrite for each 256 MiB of heap keeps its rows in memory.

## Tests

`CompactionTest.writesOnePackForLateRoundOfTablesThatAreStillWritten` and `rewritesFurtherTableWhileAllThreadsWaitForUploads`.
