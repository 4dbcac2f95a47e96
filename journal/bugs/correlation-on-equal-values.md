# A correlated subquery gives equal outer values one result

- Ids: sqltest-6
- Rank: 2
- Status: open for a `-0.0` that a subquery only returns; otherwise fixed
- Found by: an independent tester (a model), testing SQL on both ports

## Symptom

`(SELECT count(*) FROM events WHERE day < date '2026-02-01' + term)` had one result for the terms `1 month` and `30 days`. `(SELECT speed::text FROM ...)` gave `0` for `-0`. Both executors did so, on both ports.
The PostgreSQL port refused the text of a numeric whose scale varies, in all forms that were tried.

## Cause

DuckDB's binder, whose plan the Java executor reads too, runs a subquery once for each distinct outer value, and joins back by equality.

## Fix

`CorrelatedJoins` finds such a join on an interval. It also finds one on a float, if the statement turns a float into text, divides, or calls a function such as `atan2` or `signbit`.
`CorrelatedSubqueries` adds a call of `error` that never runs. DuckDB evaluates such a volatile subquery for each outer row. If that does not change the plan, the statement is refused.

## Still open

Without such a call, a subquery that returns an outer `-0.0` can return `0.0`, which equals it. Rewriting every subquery of an outer float would fix that, but makes `WHERE b.speed = a.speed` quadratic in the number of equal values.

## Cost

A rewritten statement runs in DuckDB, and its subquery runs for each row instead of each distinct value.

## Tests

`CorrelatedSubqueryTest.distinguishesAMonthFromThirtyDays` and `distinguishesTheSignsOfZero`. `returnsANegativeZeroOfTheOuterRow` is expected to fail.
