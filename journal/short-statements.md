# The fixed cost of short statements

## Problem

After [run-time join order](join-order.md), parallel operators and [key ranges](key-ranges.md), one join of 20 rows in `ExecutorBenchmark` went from 14 to 22 microseconds, and two joins from 28 to 49.

## Changes

A sample without a match estimated one row, so a filtered table of 10,000 rows was collected before a table of 20. An estimate is now at least the sample's resolution, 64 rows.
A join estimates its probe side once for all keys, and a relation of fewer than 256 rows is narrowed only once.

| Allocation, KiB | One join | Two joins |
|---|--:|--:|
| 46219b9a | 33 | 55 to 56 |
| With the regression | 38 to 41 | 136 to 139 |
| Minimum estimate, one estimate per join, and the first loops instead of streams | 37 | 84 |
| All changes | 37 to 38 | 68 to 71 |

Loops replace streams in column lookups, `Filter.and`, `replaceColumns` and `LookupColumns`, and integer literals need no regular expression. Each had up to 3% of the executor's samples. Their own gains were not measured.

**No gain in time is shown.** The machine was overloaded: in six concurrent pairs, the median of two joins was lower in four and higher in two, and one build's medians ranged from 0.13 to 0.88 ms.
Its fastest execution was slower than that of 46219b9a in all six, so part of the regression remains.

## What remains

From one profile of each workload, before these changes, on an overloaded node:

- `KeyRanges.chooseRanges` has 10% of the executor in `fleet`, but nearly all of the time outside its row estimate (2%) opens a scan that is needed anyway. One core needs that estimate too, because ranges bound memory. A cached row count per table could skip it.
- Choosing a view has a third of the executor in `rollups`, with no dominant part. It compiles the table's filter for two scans, and again to count files for statistics (4%).
- `JoinScheduler` has no sample in `fleet`, `dashboards` or `rollups`.
- Scan vectors and growing arrays make 44% of the executor's allocation in `dashboards`, against 47% in 46219b9a.
