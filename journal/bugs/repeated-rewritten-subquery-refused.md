# A rewritten subquery was refused if ORDER BY repeated it

- Status: fixed
- Ids: atksql2-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of correlated subqueries

**Symptom.** A [rewritten subquery](correlated-not-in-shares-nulls.md) in both the select list and `ORDER BY` or `DISTINCT ON` failed with "write a join", also in stored views. No release has this bug.

**Cause.** DuckDB binds the copies once, so rewriting one of them removes no defect. `CorrelatedSubqueries` changes equal nodes together, but each table reference has its own slot, so the copies differed.

**Fix.** If a defect remains, it also tries the groups of subqueries that differ only in their slots.

**Cost.** Such a statement is bound up to twice as often, and a subquery of the same form on another table is rewritten with the copies.

**Test.** `CorrelatedSubqueryTest.rewritesASubqueryThatOrderByRepeats`.
