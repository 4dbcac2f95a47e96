# USING KEY turned off the checks of a statement's plan

- Status: fixed
- Ids: sqltest-3
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** Beside a recursive CTE with `USING KEY`, `coalesce(sum(amount), max(rate))` was 0.00 instead of 0.00125, a volatile correlated `NOT IN` shared its NULLs between rows, and JSON was refused.

**Cause.** DuckDB cannot serialize the plan of that clause, and a missing plan counted as one without defects.

**Fix.** The probe omits the clause, and reads `t` for `recurring.t` (`RecursionKeys`).

**Cost.** The probe lacks the aggregates of the clause. One that can change a type, such as `sum`, is therefore refused beside decimals, and any stays refused beside JSON. A literal such as `0.5` counts as a decimal, and a stored view of that form is refused too.

**Tests.** `CommonDecimalTypeTest.keepsTheLargestScaleBesideARecursionWithAKey` and `CorrelatedSubqueryTest.rewritesASubqueryBesideARecursionWithAKey` failed without the fix.
