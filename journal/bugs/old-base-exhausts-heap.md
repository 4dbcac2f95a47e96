# One commit with an old base stops every node in turn

- Status: fixed
- Ids: core-1
- Rank: 2
- Found by: an independent tester (a model), testing the core

## Symptom

A table had had 160 deletes with `IN` lists of 1 MB. One upsert with a base before them ended its node with `OutOfMemoryError`.
Recovery repeated its check, which ended the sequencer and each successor.

## Cause

Every load of a table's changes was bounded by their number, and not by their size: the writer's and recovery's exact check, the sequencer's screen
of published versions, and the fallback of its serial section.

## Fix

A manifest gives the size of a change before it is read. The loads of a node take the bytes beyond 1 KiB a change from one pool of 1/64 of the heap, and give up if it is empty.
The sequencer then leaves the read undecided. The exact check bisects the versions into windows of 1/256 of the heap, and checks them oldest first, one such check at a time.
It does the same for delete conditions above 1/512 of the heap, which each check renders as SQL.

The result stays exact. A window is reached only if no earlier commit touched a row that the read covers, so those rows are still the base's.

## Failed attempts

None. A refusal was rejected on paper, because the commit has no conflict.

## Cost

Such checks queue on their node, and get `OVERLOADED` after a minute in the queue. Bisection reads some changes more than once. Speed was not measured.

## Tests

`LargeHistoryTest.loadsOnlyWindowsOfAHistoryThatExceedsItsMemory` and `reportsExactlyTheConflictOfTheLastWindow`.
