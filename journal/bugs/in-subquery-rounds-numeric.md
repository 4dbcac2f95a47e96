# `IN`, `ANY`, `ALL` and arrays rounded a numeric to the scale of a sum

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`DELETE FROM t WHERE price IN (SELECT round(avg(price)) FROM t)` also deleted the prices that round to that
value. Array functions, `FULL JOIN ... USING` and a `RANGE` offset rounded too.

## Cause

If one of two decimals has 38 digits, the common type in DuckDB keeps the smaller scale. Only its scalar
comparisons widen. The translator cast explicitly for `CASE` and `UNION` alone, and computed the common type
before an untyped literal had its scale.

## Fix

`Coercions.isWidestDecimal` now also decides for subqueries, arrays, `USING` and the key of a `RANGE`.
`Coercions.resolveNumerics` types literals and parameters first, which also corrects `greatest`, `ARRAY`,
`UNION` and `VALUES`. The column of such a `FULL JOIN ... USING` is refused, since DuckDB merges it itself.

## Failed attempts

None.

## Cost

A value that needs more than 38 digits at the larger scale is an error. Speed not measured.

## Tests

The cases under "A numeric with 38 digits" in `testing/postgresql/cases/rewrites.sql` differed from PostgreSQL
15 without the fix. `RefusedStatementTest.refusesAndChangesNothing` has the full join, and failed too.
