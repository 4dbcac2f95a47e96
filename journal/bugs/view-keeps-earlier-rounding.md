# After the upgrade of DuckDB, a view mixes two roundings

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), before any release

**Symptom.** A materialized view grouped by `round(x, 2)` in 0.4.0. After the upgrade, a query of its table gave 300,000 rows of 2.675 as 2.68, and one new row as 2.67.

**Cause.** [DuckDB 2.0.1](../duckdb-upgrades.md) rounds a double by its exact value, and the stored partial aggregates had the earlier results. The change planned only an upgrade step, to create such views again.
That could not work in one commit: an equal definition has the same id, and so keeps its partial aggregates.

**Fix.** A definition that calls `round` has another id. Its old partial aggregates match no view, so queries read the rows until compaction has aggregated the files again.

**Cost.** That happens once, also for `round` of a decimal, whose results did not change.

**Test.** `RollupIdTest`.
