# A correlated NOT IN with a volatile call loses rows to the NULL of another row

- Ids: sqltest-8
- Rank: 1
- Status: fixed
- Found by: an independent tester (a model), testing SQL on both ports

## Symptom

`x NOT IN (SELECT (doc ->> 'k')::int FROM b WHERE b.g = a.g)` was NULL for every row without a match, if the subquery of any row had a NULL. `DELETE` and `INSERT ... SELECT` then missed rows.
`IN`, `= ALL` and `<> ANY` had the same defect, and so did `random()` on either port. The Java executor was right.

## Cause

In DuckDB 2.0.0 (`plan_subquery.cpp`, `flatten_dependent_join.cpp`), a subquery with a volatile call is joined back by a row number instead of the outer values. The PostgreSQL port's range checks call `error`, which is volatile.
The mark join then has two conditions, but `mark_types` still lists the row number and all outer values. `PhysicalHashJoin` counts NULLs for each outer key only if there is exactly one condition more than types, and else uses one flag for the whole input.
`EXISTS`, scalar and lateral subqueries and `<` or `>` with `ANY` use no such flag.

## Fix

`CorrelatedJoins` looks for that mismatch in the bound plan of every statement and view that has a subquery. So it also sees a volatile call inside a view, of any release.
`CorrelatedSubqueries` then compares the operand with a list of the subquery's values. It tries one subquery at a time, and keeps a rewrite only if the plan loses a defect. If one remains, the statement is refused.

## Rejected

Replacing `error` with a failing cast, as window keys do, leaves `random()` wrong. Refusing that would break `IN (... ORDER BY random() LIMIT 3)`. `delim_join_as_cte = false` changes nothing.

## Cost

A statement with a subquery is bound once more, except when the Java executor has cached its plan. One with the defect is bound again for each subquery that is tried. The list cannot spill.
Such a subquery is refused in a statement of over 256 KiB, and when it is written out in both the select list and `GROUP BY`.

## Tests

`CorrelatedSubqueryTest.keepsTheNullsOfAVolatileSubqueryToItsRow` and `findsTheVolatileCallOfAView`. Of random nested subqueries that were compared with PostgreSQL 15, 50 of 260 differed before, and none of over 2,500 after.

## Stored results

Writes with a correlated `NOT IN`, `= ALL`, `<> ALL` or `<> ANY` whose subquery had `random()` or, on the PostgreSQL port, a cast of text or float arithmetic. They could miss rows.
