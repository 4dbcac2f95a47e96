# Numerics that differ after the 64th decimal form one group

- Status: open for products and for numbers that are computed from a quotient, a root or a power; fixed for constants, parameters, texts and floats
- Ids: K20 (the PostgreSQL port)
- Rank: 2
- Found by: a model, testing the PostgreSQL dialect

## Symptom

Two numerics that first differ after the 64th decimal are equal in `GROUP BY`, `DISTINCT`, `ORDER BY`, `IN` and `BETWEEN`, and after a subquery. So they are for `<`, `<=`, `>` and `>=` between expressions of different columns, which [must stay join conditions](asof-join-on-quotients-refused.md).

The comparison with PostgreSQL (`--seed 31006 --rounds 8`) also found that `CAST('1e-300'::float8 AS numeric) + 7` has its last 1 in the 64th decimal instead of the 300th.

## Cause

The [key](../postgres-numeric.md) of a numeric has 64 decimals.

## Fix

An operator compares the texts of two such values, if neither has passed through a key. If a constant or parameter is within 2e-64 of 0 or of another one, the key of each number that is computed from it is exact, or the statement fails with `0A000`.
So is the key of a number that is computed from a text, a JSON value or a float without a rounding function or a product. A comparison with numbers of a fixed scale still takes the rounded key, for which it is exact.

The check is a `SHIFT` by `0e-64`, which does nothing on a node of release 0.3.0. A new function would fail every such cast during a rolling upgrade.

The check first covered products too, and refused `sum(x::numeric * x::numeric)` for a float near 1e-19 (asql-2, rank 3). That was found by an independent tester (a model), testing the SQL fixes. Products keep the rounded key again.

## Still open

Two products, or two numbers from quotients, can share a key. The right answer needs one key that is exact, ordered and summable. Any fixed scale only moves the limit, stored views contain the present one, and 1,000 decimals would make every key 415 bytes long.
An error for every inexact key would stop a product of four quotients, which has 80 decimals and is right in its first 64. An error only where the key hides a tiny term would stop `1 / (1 + exp(-x))` from x = 148 on. Neither was built.

## Cost

A statement with such constants is also refused where their keys would have sufficed, and so is the sum of texts that spell out a `double precision`, as 0.00001 does with 69 decimals. The key of a converted value takes one more call for each row.

## Test

`NumericLimitsTest.distinguishesNumbersThatDifferAfterThe64thDecimal`, the first two cases of `refusesToCompareConstantsByTheirFirst64Decimals` and `refusesToRoundAConvertedTextOrFloatTo64Decimals` failed without their fixes. The last replaces an expected failure that asked for the exact groups.
`sumsProductsOfConvertedFloats` covers the regression.
`ordersProductsThatDifferAfterThe64thDecimal` is expected to fail.
