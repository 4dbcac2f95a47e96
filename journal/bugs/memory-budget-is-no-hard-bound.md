# The memory budget is no hard bound

- Status: open
- Ids: K35
- Rank: 2
- Found by: the developers, from the code

## Symptom

A node with a small heap can exit with `OutOfMemoryError` if several large users of memory coincide. One run has shown it, on a 1 GiB node with all duties.
Its caches held a table of 8 million rows and 300 tables of 1,000 columns, which left 480 MB in use. It then got, at once and repeatedly, 80 JSON commits of 3 MB, one of a 60 MB string, a statement of 60 MB,
two CSV files of 60 MB and two scans. It exited after 11 s. Shortly before, leases had 434 MB and live objects 901 MB, so a cap on the leases at half of the heap would not have prevented that.

No run has shown these cases:

- The metadata caches are full, one request takes 2/5 of the heap, and small ones take their quarter. Compaction and the plan caches [add to that](../memory-budget.md).
- The only large statement in DuckDB has no limit, so one that scans hundreds of tables with [long delete lists](delete-lists-of-many-tables-exhaust-heap.md) holds the recent lists of all.

DuckDB's driver also [builds a huge list](../fault-checks.md) before its size is checked, but in the child process.

## Cause

The shares are estimates, and sum to more than the heap. Shares that sum to less would refuse requests that a 1 GiB heap serves today, such as a JSON body of 64 MiB.

## Fix

None for these. A long string outside `rows` also still takes up to six times its size, and is charged three. The other cases that were reproduced are fixed: [JSON text](json-text-exceeds-its-reservation.md), [old bases](old-base-exhausts-heap.md), [positions](positions-exhaust-heap.md), [clones](large-clone-exhausts-heap.md),
[long values](long-values-exhaust-compaction.md), [exports](export-exhausts-heap.md) and [the delete lists of many tables](delete-lists-of-many-tables-exhaust-heap.md).

Two further changes were rejected on paper, and not built:

- Capping the sum of limited leases at what the caches leave (57/96) would satisfy the test below, but bound nothing: compaction, read-ahead and the collector need heap too. Paused readers would then cause the refusal of a lone large request.
- A limit for the only large statement would refuse scans that succeed today, because their charge is about four times what they hold.

## Test

`MemoryBudgetTest.grantsNoMoreThanTheCachesLeaveOfTheHeap` is expected to fail.
