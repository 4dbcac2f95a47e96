# A correlated subquery with WITH inside another multiplied its rows

- Status: fixed
- Rank: 2
- Found by: the developers, from a lead of an independent tester (a model), testing DuckDB's operators against its later fixes

**Symptom.** A scalar, `EXISTS`, `IN` or lateral subquery that started with `WITH`, and read the rows of two enclosing queries, counted 20 or 24 rows instead of 6, in both executors.

**Cause.** DuckDB 2.0.0 moves such a CTE above the join, and then joins the outer rows a second time (repaired by its commit `9dfe4640e99`).

**Fix.** `NestedCtes` puts `SELECT *` around each such subquery that lies inside another, so DuckDB does not move the CTE.

**Cost.** None measured.

**Test.** `DuckDbDefectTest` has the four forms. They were seen to be wrong on a cluster or in plain DuckDB, not as that test.

DuckDB 2.0.1 repairs this defect, so `NestedCtes` was [deleted](../cached-analysis.md#workarounds-that-expire).

**Stored results.** Results and writes with a correlated subquery that starts with `WITH`, inside another correlated subquery. Its rows could be multiplied.
