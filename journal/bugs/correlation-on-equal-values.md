# A correlated subquery gives equal outer values one result

- Ids: sqltest-6, atksql-4
- Rank: 2
- Status: fixed
- Found by: an independent tester (a model), testing SQL on both ports

## Symptom

`(SELECT count(*) FROM events WHERE day < date '2026-02-01' + term)` had one result for the terms `1 month` and `30 days`. `(SELECT speed::text FROM ...)` gave `0` for `-0`. Both executors did so, on both ports.
The PostgreSQL port refused the text of a numeric whose scale varies, in all forms that were tried.

## Cause

DuckDB's binder, whose plan the Java executor reads too, runs a subquery once for each distinct outer value, and joins back by equality.

## Fix

`CorrelatedJoins` finds such a join on an interval, unless the subquery only compares its interval columns and returns none.
`CorrelatedSubqueries` adds a call of `error` that never runs. DuckDB evaluates such a volatile subquery for each outer row. If that does not change the plan, the statement is refused.

For an outer float, `ZeroSigns` follows the value through the whole plan. The subquery is rewritten only if its sign can reach the result, a text, a divisor or a function such as `signbit`. A comparison, `sum`, `avg`, `abs`, an even power and `nullif(x, 0)` end it.

DuckDB accepts no volatile subquery behind an alias that `WHERE`, `HAVING` or `QUALIFY` uses, or as a window key. `VolatilePositions` copies the subquery to the alias's uses, or moves the key to a lateral join.

## Failed attempts

The first fix also rewrote the subqueries of an outer float, if the statement divided, called a function such as `signbit` or turned a float into text. A tester (a model, testing that fix) found that any `/` then made `WHERE b.x <= a.x` quadratic in the rows, 0.3 s before and over 10 s after at 100,000, or had it refused. That was worse than the bug, and is undone.

Twelve positions of the volatile call were tried, to hide it from the checks of aliases and window keys. The only one that passed those also left the join by equality.

## Cost

A rewritten statement runs in DuckDB, and its subquery runs for each row instead of each distinct value. That includes a subquery that compares the outer interval and computes only with one of its own, and one such as `(SELECT max(b.y * a.x) FROM b)`.
It is refused, with the advice to write a join, in a statement above 256 KiB, if `GROUP BY` repeats it, and as a window key of a query that also groups.

## Tests

`CorrelatedSubqueryTest.distinguishesAMonthFromThirtyDays`, `returnsTheIntervalOfTheOuterRow` and `leavesASubqueryThatComparesAnOuterValue`.
`distinguishesTheSignsOfZero`, `returnsANegativeZeroOfTheOuterRow` and `filtersByTheAliasOfASubqueryThatComputesWithAnOuterInterval` failed without the second fix.
`usesASubqueryThatReadsTheSignOfAnOuterZero` and `joinsANegativeZeroOfTheOuterRow` cover other positions, and `leavesASubqueryThatCannotShowTheSignOfAZero` the subqueries that must stay as they are.
