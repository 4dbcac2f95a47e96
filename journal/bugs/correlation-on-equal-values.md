# A correlated subquery gives equal outer values one result

- Ids: sqltest-6, atksql-4
- Rank: 2
- Status: open for `-0.0`; fixed for intervals
- Found by: an independent tester (a model), testing SQL on both ports

## Symptom

`(SELECT count(*) FROM events WHERE day < date '2026-02-01' + term)` had one result for the terms `1 month` and `30 days`. `(SELECT speed::text FROM ...)` gave `0` for `-0`. Both executors did so, on both ports.
The PostgreSQL port refused the text of a numeric whose scale varies, in all forms that were tried.

## Cause

DuckDB's binder, whose plan the Java executor reads too, runs a subquery once for each distinct outer value, and joins back by equality.

## Fix

`CorrelatedJoins` finds such a join on an interval, unless the subquery only compares its interval columns and returns none.
`CorrelatedSubqueries` adds a call of `error` that never runs. DuckDB evaluates such a volatile subquery for each outer row. If that does not change the plan, the statement is refused.

## Failed attempt

The first fix also rewrote the subqueries of an outer float, if the statement divided, called a function such as `signbit` or turned a float into text. A tester (a model, testing that fix) found that any `/` then made `WHERE b.x <= a.x` quadratic in the rows, 0.3 s before and over 10 s after at 100,000, or had it refused. That was worse than the bug, and is undone.

## Still open

A subquery can read an outer `-0.0` as `0.0`, which equals it, or the reverse. An exact test must follow the outer column through the subquery's plan to a divisor, a text or the result.

A rewritten subquery is refused as a window key, or if `WHERE` or `QUALIFY` uses its alias, because DuckDB accepts no volatile call there. Release 0.3.0 answered those, wrongly if two outer intervals were equal but not identical.

## Cost

A rewritten statement runs in DuckDB, and its subquery runs for each row instead of each distinct value. That includes a subquery that compares the outer interval and computes only with one of its own.

## Tests

`CorrelatedSubqueryTest.distinguishesAMonthFromThirtyDays`, `returnsTheIntervalOfTheOuterRow` and `leavesASubqueryThatComparesAnOuterValue`.
`distinguishesTheSignsOfZero`, `returnsANegativeZeroOfTheOuterRow` and `filtersByTheAliasOfASubqueryThatComputesWithAnOuterInterval` are expected to fail.
