# Statements that fail differently than in DuckDB

- Status: fixed
- Ids: known-11, K55, K56
- Rank: 3
- Found by: the differential test, and an independent tester (a model), testing the known issues

Two runs of `bin/test-differential`, 30 minutes each, found these differences in errors. None gives a wrong row.

| Seed | Statement | Lockstep | Status |
|--:|---|---|---|
| 9100024 | An unused CTE reads a view of a missing table | `TABLE_NOT_FOUND` | Fixed: `ResolvedStatement` now knows inside a view that its CTE is unused. See `UnusedCteTest`. |
| 9100109 | `UPDATE` compares a `DECIMAL(18,2)` column with text outside that range | Succeeds | No defect: other conditions exclude every row, and a row that needs the constant gives the error. The checker now allows it for a write too, if the tables are the same for any value of the constant. |
| 9100066 | A `RIGHT JOIN` on a correlated `ALL` subquery over a view with a JSON column | `INVALID_SQL` | Fixed: DuckDB has no valid unoptimized plan for the join, so `SerializedPlans` checks the statement with inner joins, which have the same comparisons. |
| 9300010 | A filter casts the text key of an inner or left join to a number | A conversion error for an unmatched right row | Fixed: `filter_pushdown` copies a comparison across the join, as in plain DuckDB. `CastKeyFilters` wraps one that casts a key in `coalesce`, which still moves to its own table. |

Seed 9100147 passes.

Both tests of `ValidJoinTest` failed without the fixes.
A key is recognized by its name within one statement or view, and a cast only if it is written. Elsewhere the error is DuckDB's own, in a row that the result does not need, which the manual allows.

**Cost.** Not measured.
