# After a restart, the warm-up and a cold compactor hold up commits

- Ids: overload-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing overload; a second one traced these causes after [the retry storm](retry-storm.md) was fixed

## Symptom

200 writers on four cores, with three sequencer kills 25 s apart. After the last one, all writes were refused for their tables' backlog,
and the restarted compactor had merged nothing 40 s after its start.

## Cause

- Only queries ended a node's synthetic load, and it has no time limit in a cluster without queries. All three nodes were still
  running it at the end of the test. With `disable=warm_up`, the same build made 10,344 commits instead of 5,267, on a machine whose other load varied.
- A compactor that has taken over counted the due large files before its first round. That reads each table's whole backlog from the
  store, and it read one table at a time. Thread dumps show it there.

## Fix

In a cluster that answers no queries, more than ten commit requests during a round or the start of the synthetic nodes end the synthetic load.
Tables with a long backlog are counted concurrently. [The rest of the delay had other causes](repeated-failovers-on-saturated-cores.md).

## Failed attempts

Counting commits like statements, from the first round on, was not enough: on saturated cores the warm-up took 20 to 44 s with that one round.

## Cost

A node that starts during ingest, before the cluster's first queries, answers those more slowly. Not measured.

## Tests

`WarmUpTest.endsSyntheticLoadWhileClientsOnlyAppendRows` and `CompactionSchedulerTest.readsIndexesOfTablesWithLongBacklogsConcurrently`
failed without the fix. That entry has the results of the reproduction.
