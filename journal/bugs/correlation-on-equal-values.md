# A correlated subquery gives equal outer values one result

- Ids: sqltest-6, atksql-4, atkduck-1, atkduck-2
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

DuckDB accepts no volatile subquery behind an alias that `WHERE`, `HAVING` or `QUALIFY` uses, or as a window key. `VolatilePositions` copies the subquery to the alias's uses, or moves the key to a lateral join.

## Failed attempts

The first fix also rewrote the subqueries of an outer float, if the statement divided, called a function such as `signbit` or turned a float into text. A tester (a model, testing that fix) found that any `/` then made `WHERE b.x <= a.x` quadratic in the rows, 0.3 s before and over 10 s after at 100,000, or had it refused. That was worse than the bug, and is undone.

The second fix followed the outer float through the plan, and rewrote the subquery only if its sign could reach the result, a text, a divisor or `signbit`. An independent tester (a model, testing the fixes of queries) found that ordinary reports do that:
`(SELECT sum(o.amount) / c.rate FROM o WHERE o.region = c.region)` took 0.12 s before and timed out after at 100,000 customers, none with a zero. Each subquery also took another plan of the statement, so 24 of them needed 20 s on five rows. That is undone too.

Twelve positions of the volatile call were tried, to hide it from the checks of aliases and window keys. The only one that passed those also left the join by equality.

## Still open

A subquery can read an outer `-0.0` as `0.0`, which equals it, or the reverse. A fix must keep the join by distinct values.

The sign as one more outer column was tried in plain DuckDB, with rewritten statements. It gives the right answers, also for `unnest`, and the report above keeps its time (22 and 21 ms at 100,000 customers).
But DuckDB correlates only columns, so `signbit(speed)` inside the subquery and an alias of the select list have no effect. The sign must become a column of the outer `FROM`. There, it appears in stars and whole rows, changes `DISTINCT *`, and must join `GROUP BY`; an outer aggregate or alias needs yet another form.
The rewriter has no name resolution to tell which outer relation a name belongs to, and the rewrite would apply to every ordinary subquery of an outer float. It was not built.

## Cost

A rewritten statement runs in DuckDB, and its subquery runs for each row instead of each distinct value. That includes a subquery that compares the outer interval and computes only with one of its own.
It is refused, with the advice to write a join, in a statement above 256 KiB, if `GROUP BY` repeats it, and as a window key of a query that also groups.

## Tests

`CorrelatedSubqueryTest.distinguishesAMonthFromThirtyDays`, `returnsTheIntervalOfTheOuterRow` and `leavesASubqueryThatComparesAnOuterValue`.
`filtersByTheAliasOfASubqueryThatComputesWithAnOuterInterval` and `usesASubqueryThatComputesWithAnOuterInterval` cover the other positions. `leavesASubqueryOfAnOuterFloat` checks that the subqueries of the second attempt keep their plan.
`distinguishesTheSignsOfZero`, `returnsANegativeZeroOfTheOuterRow`, `usesASubqueryThatReadsTheSignOfAnOuterZero` and `joinsANegativeZeroOfTheOuterRow` are expected to fail.
