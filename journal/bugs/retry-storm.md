# After a failover or an idle period, 200 writers stall for minutes

- Ids: overload-1, overload-5, overload-7, N13, N15
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing overload

## Symptom

Writers that returned with a base of 20 s, or whose commits were in flight when the sequencer was killed, cycled through
`OUTCOME_UNKNOWN` and `UNAVAILABLE` for minutes. Other writers stalled too, intents outlived 30 s, and a deposed sequencer stayed busy.

## Cause

The write log dropped whatever no commit had needed for 2 s, and a new term's log is empty. Each commit that missed it walked the
manifests of its tables by itself, and again for every resend. Nothing bounded, stopped or counted these walks, and they shared a
monitor with the serial section. After 3 s, each writer repeated the walk on its own node.

## Fix

- The write log keeps its entries for 5 minutes or 1/16 of the heap. Its estimate now counts filters and columns.
- `ChangeHistory` loads older changes once for a node, for the sequencer and the exact check alike. Waiting checks use a load's result
  even if the cache cannot hold it. Four long loads run at a time, and the end of a term cancels its loads.
- `HistoryReader` reads a whole pack after two misses in it.
- Comparisons have cost limits, in the serial section too. Long ones share half of the cores, in arrival order. What exceeds a limit
  or takes 10 s is undecided, so the writer checks it.
- A copy of a running submit joins it. Waiting screens have their own `Backlog`, so one slow screen does not refuse other commits.
- The recovery scan has a platform thread, and discards overdue intents in one transaction. Readers of superseded nodes and clock
  readings no longer wait for a lock.

## Failed attempts

Shared loads alone, with a timeout of 5 s, did not survive three kills on four busy cores: the slowest commit took 87 s, and 47 s in a
second run. Each change cost two GETs, so the load outlasted the timeout, and all three nodes then loaded the same history.

## Cost

The write log now fills its share of the heap, and the history takes up to 1/32 more. The effect on the peak commit rate was not
measured, and nothing ran on separate machines, where N13 was first seen. The read stall of N15 was not examined here.

[Repeated failovers on saturated cores](repeated-failovers-on-saturated-cores.md) needed a further fix.

## Tests

`OldBaseTest` (all three methods) and `ResentSubmitTest` failed without the fix. `StaleBaseTest.sharedHistoryReturnsEachSpanLikeWholeChain`
and `WriteLogTest` cover the new parts. The simulation's writers now sometimes wait up to 5 s after reading their base.

`OldBaseTest.refusesNewCommitsWhileManyWaitForHistory` once ran for 10 minutes. [The simulation had deadlocked](simulation-blocks-on-semaphore.md).

On four cores of a shared machine, the reproduction of overload-1 holds with a slowest commit of 0.4 s, and that of overload-7 with no
key pending after its response. With a heap of 1 GiB, 100 writers that were idle for 2 minutes commit without a refusal.
The reproduction of overload-5 did not hold reliably there before the further fix.
