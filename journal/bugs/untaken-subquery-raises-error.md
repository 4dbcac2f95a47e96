# A correlated subquery raises its errors in a branch that is not taken

- Status: open for the rarer forms below; otherwise fixed
- Ids: K54
- Rank: 3
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`CASE WHEN n <> 0 THEN (SELECT 8 / n) END` failed with a division by zero.

## Cause

DuckDB turns the subquery into a join, which it computes for all rows.

## Fix

`BranchGuards` wraps a scalar, `EXISTS` or `ARRAY` subquery in `(SELECT subquery WHERE guard)`. The guard repeats the conditions of the enclosing `CASE` branches and `coalesce` arguments,
so the join gets only the rows that take the branch. Only a correlated subquery with a division, a cast or one of a few functions is wrapped, and none within an aggregate or a window, which reads other rows.

## Still open

A condition is no guard if it has an aggregate, a window, a subquery, an interval, JSON, a quotient or a function outside a short list.
After `GROUP BY`, it is none if it has a column that the subquery does not read or an unqualified one of `USING`, or beside grouping sets with a computed key.
A guard passes only into the functions of a list: the translator does not know all of DuckDB's aggregates, and a guard within one would change its value.
The operand of `IN`, an uncorrelated subquery, and one that only fails by returning two rows are not wrapped. The manual [lists the error](../../testing/postgresql/refusals.md).

## Failed attempts

Guards from all conditions refused statements that had worked: a subquery cannot read a group key that is an expression, and `TRY` refuses the catalog's macros.
An independent tester (a model) found [more refusals](subquery-guard-refuses-grouped-query.md), and no guard within `concat` or `to_char`, or in the `WHERE` and the aggregates of a grouped query. Those have guards now.

## Cost

One more join for a wrapped subquery: on a loaded machine, one over 500,000 rows took 0.28 s instead of 0.13 s, and another was no slower. A guard that is a key of grouping sets under an alias, beside its column, is refused.

## Tests

`UntakenBranchTest`, whose first case failed without the fix. `skipsASubqueryAfterAConditionOnAnAggregate` and `skipsASubqueryWithinALessCommonFunction` are expected to fail. About 500 generated statements gave PostgreSQL 15's rows.
