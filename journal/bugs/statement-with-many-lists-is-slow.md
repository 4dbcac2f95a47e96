# One UPDATE or DELETE with hundreds of IN lists takes a minute

- Status: fixed
- Ids: none
- Rank: 3
- Found by: a fixer (a model), looking for [the conflict check's mistake](conflict-check-crashes-on-many-lists.md) elsewhere

**Symptom.** `UPDATE ... WHERE (g = 0 AND k IN (...)) OR ...` with 500 lists of ten values took 54 s on 100,000 rows, and so did such a `DELETE` through the PostgreSQL protocol. Both succeeded.
A `SELECT` with that condition took 1.4 s. The `DELETE` in an HTTP commit, which the Kafka sink sends, took 0.2 s.

**Cause.** Inferred, not profiled: DuckDB runs the user's own condition, and plans each list as a join. The conflict check crashed it with as many.

**Fix.** [DuckDB 2.0.1](../duckdb-upgrades.md) no longer plans these lists as joins. The `UPDATE` took 4.2 s and the `DELETE` 2.8 s, in one run on two busy cores.

**Test.** `JoinPlanTest.plansManyValueListsWithFewJoins`. It shows the joins, not the time.
