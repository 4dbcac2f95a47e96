# A correlated `list` drops the NULL of an aggregate without input

- Status: open for a `list` that the statement calls itself; fixed for `IN`, `ANY` and `ALL`
- Ids: none
- Rank: 2
- Found by: a developer (a model), comparing subqueries with and without `random()`

**Symptom.** `(SELECT list(top) FROM (SELECT max(x) AS top FROM b WHERE b.g = a.g))` is NULL instead of `[NULL]` for a row without a match, as in plain DuckDB.
[The rewrite of a volatile `IN`](correlated-not-in-shares-nulls.md) builds such a list, so `x NOT IN (SELECT max(x) ... AND random() < 2)` was true instead of NULL. No release has that second form.

**Cause.** DuckDB's binder restores the row of a correlated aggregate without input only if it sees an expression above it that can turn NULL into a value. It does not count `list` as one.

**Fix.** The rewrite gives its `list` a filter with `IS NULL` that is always true. Doing that for a statement's own calls was not attempted; `ARRAY(subquery)` is right.

**Tests.** `CorrelatedSubqueryTest.comparesWithTheNullOfAnAggregateWithoutInput`. `listsTheNullOfAnAggregateWithoutInput` is expected to fail.
