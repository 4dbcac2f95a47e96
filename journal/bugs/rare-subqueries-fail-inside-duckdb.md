# Two rare subqueries get INTERNAL

- Status: fixed
- Ids: the rest of acore-3
- Rank: 3
- Found by: an independent tester (a model), testing DuckDB's operators against its later fixes

**Symptom.** A lateral subquery that starts with `WITH` and reads an outer list gets `INTERNAL`. So did a `LEFT JOIN` with `IN (SELECT ...)` in `ON`, below a filter with `OR` and a scalar subquery; a smaller query of that form was right.

**Cause.** Defects of DuckDB 2.0.0, repaired by its commits `9dfe4640e99` and `2d77a9b18be`.

**Fix.** [DuckDB 2.0.1](../duckdb-upgrades.md) has both commits.

**Test.** `DuckDbDefectTest.runsALateralSubqueryWithACteAndAnOuterList`. The second form has none.
