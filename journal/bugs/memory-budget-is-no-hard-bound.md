# The memory budget is no hard bound

- Status: open
- Ids: K35
- Rank: 2
- Found by: the developers, from the code

## Symptom

A node with a small heap can exit with `OutOfMemoryError` if several large users of memory coincide. No run has shown these cases:

- Dozens of tables each have [16 MiB of pending delete conditions](long-delete-lists-exhaust-heap.md), because that limit is per table.
- Compaction, Iceberg exports and plan caches have bounds of their own, which [add to the budget](../memory-budget.md). An export's rewrites are limited by their number, and not by the length of their values.

DuckDB's driver also [builds a huge list](../fault-checks.md) before its size is checked, but in the child process.

## Cause

The shares are estimates, and sum to more than the heap.

## Fix

None for these. The cases that testers reproduced are fixed: [old bases](old-base-exhausts-heap.md), [positions](positions-exhaust-heap.md), [clones](large-clone-exhausts-heap.md)
and [long values](long-values-exhaust-compaction.md).

## Tests

None. The remaining cases need about a heap's worth of stored data and an unknown coincidence, so no small test shows them.
