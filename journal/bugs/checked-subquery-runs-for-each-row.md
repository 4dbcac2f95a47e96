# On the PostgreSQL port, a correlated subquery with a range check is quadratic

- Status: open for arithmetic and casts; fixed for `sum` and `avg`
- Ids: atkduck-3
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** `salary > (SELECT avg(p.salary) FROM staff p WHERE p.department = s.department)` timed out on 200,000 doubles in 10 departments, also in release 0.3.0. HTTP answers in 0.02 s.

**Cause.** The translator raises PostgreSQL's range errors with `error`, which is volatile. DuckDB runs a volatile subquery for each outer row, not for each distinct key.

**Fix.** The check of `sum` and `avg` of doubles is a cast that fails with the message. Views that were created earlier keep their text.

**Still open.** Every other check in a correlated subquery, as in `avg(salary) * 1.1` and `max(x * 2)`. Write `1.1 * (SELECT avg(salary) ...)`, or a join.
The same change was not tried for those: they also occur in filters, which DuckDB could then move below a join, and fail on rows that the join drops.

**Cost.** Over HTTP, the overflow of such a view reads as a conversion error that quotes the message.

**Tests.** `TranslatorTest.runsASubqueryOfAFloatAggregateOnceForEachKey` failed without the fix, and `FloatAggregateTest` checks the errors. `runsASubqueryWithFloatArithmeticOnceForEachKey` is expected to fail.
