# The guard of a subquery made valid grouped queries fail

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** `SELECT n::text, CASE WHEN n > 0 THEN (SELECT count(*)::int ... t.n) END FROM t GROUP BY n` failed with `42803`, and beside `GROUPING SETS ((n), (n > 0))` with `0A000`. Release 0.3.0 answered both.

**Cause.** The [guard](untaken-subquery-raises-error.md) copies the condition into a subquery. There DuckDB cannot bind a grouped column that has the name of an output, and a grouping set can have the condition without its column.

**Fix.** A grouped column that a subquery or its guard reads is qualified if an output has its name. After `GROUP BY`, there is no guard on an unqualified column of `USING`, and none beside grouping sets with a key that is not a name.

**Tests.** `UntakenBranchTest.acceptsAnOutputWithTheNameOfAGroupedColumn` and `acceptsAConditionThatIsAKeyOfGroupingSets` failed without the fix.
