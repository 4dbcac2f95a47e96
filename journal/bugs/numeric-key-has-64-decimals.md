# Numerics that differ after the 64th decimal form one group

- Status: open for numbers from text columns and from arithmetic; fixed for constants and parameters
- Ids: K20 (the PostgreSQL port)
- Rank: 2
- Found by: a model, testing the PostgreSQL dialect

## Symptom

Two numerics that first differ after the 64th decimal are equal in `GROUP BY`, `DISTINCT`, `ORDER BY`, `IN` and `BETWEEN`, and after a subquery. So they are for `<`, `<=`, `>` and `>=` between expressions of different columns, which [must stay join conditions](asof-join-on-quotients-refused.md).

The comparison with PostgreSQL (`--seed 31006 --rounds 8`) also found that `CAST('1e-300'::float8 AS numeric) + 7` has its last 1 in the 64th decimal instead of the 300th. That case has no test of its own, and its cause is inferred.

## Cause

The [key](../postgres-numeric.md) of a numeric has 64 decimals.

## Fix

An operator compares the texts of two such values, if neither has passed through a key. If a constant or parameter is within 2e-64 of 0 or of another one, the key of each number that is computed from it is exact, or the statement fails with `0A000`.

## Still open

Two values of a text or JSON column, or two products, can share a key. The right answer needs one key that is exact, ordered and summable. Any fixed scale only moves the limit, stored views contain the present one, and 1,000 decimals would make every key 415 bytes long.
An error for every inexact key would stop a product of four quotients, which has 80 decimals, and the sum of texts or parameters that spell out a `double precision`, as 0.00001 does with 69. Both are right in their first 64.

## Cost

A statement with such constants is also refused where their keys would have sufficed.

## Test

`NumericLimitsTest.distinguishesNumbersThatDifferAfterThe64thDecimal` failed without the first fix. The first two cases of `refusesToCompareConstantsByTheirFirst64Decimals` gave wrong answers without the second. `groupsTextsThatDifferAfterThe64thDecimalApart` and `ordersProductsThatDifferAfterThe64thDecimal` are expected to fail.
