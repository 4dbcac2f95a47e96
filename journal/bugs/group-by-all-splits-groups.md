# `GROUP BY ALL` with `HAVING` on a computed key splits its groups

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), reading DuckDB's later fixes

**Symptom.** `SELECT event_time::DATE, sum(distance_m) ... GROUP BY ALL HAVING event_time::DATE >= '2027-01-01'` gave 1,200, 800 and 450 instead of one total of 2,450, on both ports and in `CREATE TABLE AS`.

**Cause.** The binder of DuckDB 2.0.0 added the column that `HAVING` reads to the keys. Both executors run its plan, and the differential tests use the same binder as their reference.

**Fix.** [DuckDB 2.0.1](../duckdb-upgrades.md).

**Test.** `DuckDbDefectsTest.keepsAComputedKeyOfGroupByAllThatHavingRepeats`.

**Stored results.** `GROUP BY ALL` split its groups if `HAVING` repeated a computed key, and `SELECT DISTINCT` with `unnest` of a struct dropped rows. Check tables that such statements wrote.
