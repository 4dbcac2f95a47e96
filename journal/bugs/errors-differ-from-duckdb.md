# Statements that fail differently than in DuckDB

- Status: open
- Ids: known-11, K55, K56
- Rank: 3
- Found by: the differential test, and an independent tester (a model), testing the known issues

Two runs of `bin/test-differential`, 30 minutes each, found these differences in errors. None gives a wrong row.

| Seed | Statement | Lockstep | Status |
|--:|---|---|---|
| 9100024 | An unused CTE reads a view of a missing table | `TABLE_NOT_FOUND` | Fixed: `ResolvedStatement` now knows inside a view that its CTE is unused. See `UnusedCteTest`. |
| 9100109 | `UPDATE` compares a `DECIMAL(18,2)` column with text outside that range | Succeeds | No defect: other conditions exclude every row, and a row that needs the constant gives the error. The checker now allows it for a write too, if the tables are the same for any value of the constant. |
| 9100066 | A `RIGHT JOIN` on a correlated `ALL` subquery over a view with a JSON column | `INVALID_SQL` | Fixed: DuckDB has no valid unoptimized plan for the join, so `SerializedPlans` checks the statement with inner joins, which have the same comparisons. |
| 9300010 | A filter casts the text key of an inner or left join to a number | A conversion error for an unmatched right row | Open: `filter_pushdown` copies the filter across the join, and plain DuckDB with its optimizer reports the same error. |

Seed 9100147 passes.

`ValidJoinTest.joinsOnACorrelatedSubqueryBesideAJsonColumn` failed without its fix, and `castsOnlyTheKeysOfTheFilteredTable` is expected to fail.
Every join needs that pass. Pinning each filter with a cast above the join, as `RandomFilters` does, would also keep `ts::DATE = ...` from its own table, so it was not tried.
