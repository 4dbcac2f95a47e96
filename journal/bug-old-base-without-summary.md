# After a failover, an old base waits for the history of large writes

- Ids: none
- Rank: 2
- Status: open
- Finder: a developer (a model), fixing [repeated failovers](bug-repeated-failovers-on-saturated-cores.md)
- Known issue: After a failover, a commit whose numeric base is minutes old loads every later change of its tables if those wrote more than 16 keys or partitions each, or if it reads a range; on saturated cores that can take more than 30 s, but nothing is lost.

## Symptom

The requests of such a screen grow with the number of changes. With write summaries left out, 100 writers with a base of 2 minutes waited
for more than 30 s under sequencer kills on four saturated cores.

## Cause

A summary holds at most 16 hashes for each write, and hashes cannot decide a range.

## Fix

Summaries would need bounds as well, and filters for large key sets. For random keys, any exact check grows with the keys written since the base.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`WriteSummaryTest.screensOldBaseOfOpaqueWritesWithFarFewerRequestsThanChanges` is expected to fail.
