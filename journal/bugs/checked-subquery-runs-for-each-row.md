# On the PostgreSQL port, a correlated subquery with a range check is quadratic

- Status: open for checks of a domain or a format, and for errors from unmatched rows; fixed for the range checks of floats
- Ids: atkduck-3, asql-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** `salary > (SELECT avg(p.salary) FROM staff p WHERE p.department = s.department)` timed out on 200,000 doubles in 10 departments, also in release 0.3.0. HTTP answers in 0.02 s.

**Cause.** The translator raises PostgreSQL's range errors with `error`, which is volatile. DuckDB runs a volatile subquery for each outer row, not for each distinct key.

**Fix.** The check of `sum` and `avg` of doubles is a cast that fails with the message. Within a correlated subquery, so are those of float arithmetic, casts to `real`, `exp`, integer powers, variances and `percentile_cont`. Views that were created earlier keep their text.

**Still open.** A check of a domain or a format, as in `sqrt(x)`, `ln(x)` and a cast of text to `integer`. Compute it outside the subquery, or write a join.
Without `error`, DuckDB can evaluate the inner rows of all keys. A negative number or a word in a row that no outer row matches is ordinary data, so the same change would fail statements that work.

**Regression, open (asql-1, rank 3).** Found by an independent tester (a model), testing the SQL fixes. A NaN in `stddev`, or an overflow, in a row that no outer row matches can fail the statement, depending on the plan. Exclude such rows in the subquery.
Only the volatile `error` keeps DuckDB from aggregating all keys, and it makes these subqueries quadratic for all data. That is worse than an error for extreme values, so the fix stays. No other repair was built.

**Cost.** Over HTTP, the overflow of such a view reads as a conversion error that quotes the message.

**Tests.** `TranslatorTest.runsASubqueryOfAFloatAggregateOnceForEachKey` and `runsASubqueryWithFloatArithmeticOnceForEachKey` failed without the fixes. `FloatAggregateTest` and `errors.sql` check the errors. `runsASubqueryWithADomainCheckOnceForEachKey` and `FloatAggregateTest.ignoresANanThatNoOuterRowMatches` are expected to fail.
