# Resident memory still rose at the end of a two-hour soak

- Status: open
- Ids: K33
- Rank: 2
- Found by: the developers, in [the soak](../final-checks.md#soak)

## Symptom

Three nodes grew from 15.8 to 20.2 GB in all. The number of objects and compaction's output were rising too. No node exited.

## Cause

Unknown. The heaps could take 24 GiB, and ZGC runs with `-ZUncommit`, so growth up to that size needs no leak. The tables grew throughout, which adds objects and levels to merge.
The run recorded neither the live heap nor native memory, so it cannot exclude a leak.

## Fix

None. The next soak should fill the heaps at the start, and record `jvm_memory_used_after_last_gc_bytes` and the resident size of each process.

## Tests

None. No small test can show growth that takes hours and has no known cause.
