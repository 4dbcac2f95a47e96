# Below `ORDER BY ... LIMIT`, windows and aggregates saw only the first rows

- Status: fixed
- Ids: planner-1
- Rank: 1
- Found by: an independent tester (a model), testing SQL over HTTP

**Symptom.** `SELECT id, placed_at::TIME, count(*) OVER () FROM orders ORDER BY id DESC LIMIT 3` counted 3 of 100 rows. It needed an output column that only DuckDB computes.

**Cause.** To derive scan filters, `PartialPlanReader` reduced the statement to its first sort key. Column pruning then removed the window, or all aggregates but one `max`, and the sort's threshold reached the scan. DuckDB ran the whole statement on those rows.

**Fix.** The reduced projection keeps every column of its input, so pruning removes nothing below it. Each reduction and each case of `FilterDeriver` now states its precondition. The other reductions already kept all columns.

**Failed attempts.** None. The [earlier fix](threshold-of-unfilled-limit.md) of this threshold had another cause.

**Cost.** Finding the threshold reads all columns of the statement instead of the key alone. A sort above a window has no threshold. Not measured.

**Test.** `DerivedFilterTest` compares seeded statements with and without an unsupported column, and without derived filters. Both seeds fail on release 0.3.0.
