# Numerics that differ after the 64th decimal form one group

- Status: open
- Ids: K20 (the PostgreSQL port)
- Rank: 2
- Found by: a model, testing the PostgreSQL dialect

## Symptom

Two numerics that first differ after the 64th decimal are equal in `GROUP BY`, `DISTINCT`, `ORDER BY`, `IN` and `BETWEEN`, and after a subquery. So they are for `<`, `<=`, `>` and `>=` between expressions of different columns, which [must stay join conditions](asof-join-on-quotients-refused.md).

## Cause

The [key](../postgres-numeric.md) of a numeric has 64 decimals.

## Fix

Otherwise an operator compares the texts of two such values, if neither has passed through a key. The rest needs one key that is exact, ordered and summable. Any fixed scale only moves the limit, and the limit of 1,000 decimals would make every key 415 bytes long.
An error for an inexact key would stop a product of four quotients, which has 80 decimals and is right in its first 64, and the comparison of a long parameter with a column, which is exact.

## Test

`NumericLimitsTest.distinguishesNumbersThatDifferAfterThe64thDecimal` failed without the fix. `groupsNumbersThatDifferAfterThe64thDecimalApart` and `ordersExpressionsOfTwoColumnsThatDifferAfterThe64thDecimal` are expected to fail.
