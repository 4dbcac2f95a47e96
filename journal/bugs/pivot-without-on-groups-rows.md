# `PIVOT` without `ON` grouped by the other columns

- Status: fixed
- Ids: retest-answers-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** On the PostgreSQL port, `PIVOT t USING sum(x)` returned each row instead of the total, and `PIVOT t GROUP BY k` gained a count. No release had this bug.

**Cause.** `PivotParser` applied the defaults of a real pivot. Without `ON`, DuckDB runs a plain aggregation.

**Fix.** Without `ON`, there is no default key and no default aggregate.

**Test.** Two rows of `EngineSyntaxTest`.

**Cost.** None.
