# A correlated aggregate without input lost its row

- Status: fixed
- Ids: none
- Rank: 2
- Found by: a developer (a model), comparing subqueries with and without `random()`

**Symptom.** `(SELECT list(top) FROM (SELECT max(x) AS top FROM b WHERE b.g = a.g))` was NULL instead of `[NULL]` for a row without a match, as in plain DuckDB.
The fixer found that `list` was only one case. The row was also missing from a join, a `UNION ALL`, a window, a materialized CTE (`count(*)` was 0), any outer aggregate and `y IN (max(x), z)`, also under `LEFT JOIN LATERAL`.
[The rewrite of a volatile `IN`](correlated-not-in-shares-nulls.md) builds such a list, so `x NOT IN (SELECT max(x) ... AND random() < 2)` was true instead of NULL. No release has that form.

**Cause.** DuckDB's binder restores the row of a correlated aggregate without input only if it sees an expression that can turn NULL into a value. It assumes that other operators pass NULL on. The Java executor reads the same plan.

**Fix.** `EmptyAggregates` gives such aggregates a `FILTER` that changes no row and counts as such an expression. It skips a query with a count, which DuckDB gets right, and the outermost query of a subquery unless that has a window or `IN`. The Java executor drops a filter that is always true. A macro takes no `FILTER`, so `geomean`, `geometric_mean` and `variant_group_array` get `coalesce(x, NULL)` as their argument; the other aggregate macros expand to a `CASE`, which has that effect.

**Failed attempts.** `coalesce(max(x))` has no effect. `HAVING count(*) >= 0` would turn a query whose aggregates all belong to the outer query into an aggregation.

**Cost.** One more left join, with the distinct outer values, in those correlated subqueries.

**Tests.** `CorrelatedSubqueryTest.listsTheNullOfAnAggregateWithoutInput` and `listsTheNullOfAnAggregateMacroWithoutInput` failed without the fix. Plain DuckDB gave wrong rows for the forms of `keepsTheRowOfAnAggregateWithoutInput` and `joinsTheRowOfAnAggregateWithoutInput` that were tried on it. `FunctionsTest` compares the names of the aggregates with DuckDB's catalog.
