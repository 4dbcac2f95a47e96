# A stored or deduplicated quotient can differ after its 16th digit

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the PostgreSQL port; this is what remains after [the scale fix](postgres-quotient-scale.md)
- Known issue: On the PostgreSQL port, a `numeric` quotient that a view or table stores is rounded to 22 decimals, and dividing one that is stored or has passed `DISTINCT`, `UNION`, `GROUP BY`, `VALUES`, an array or `WITH RECURSIVE` can differ from PostgreSQL after the 16th digit.

## Symptom

`10.00000000000000000000` from `SELECT DISTINCT`, divided by 3, has 16 decimals instead of 20. A view rounds a product of two quotients to 22 decimals.

## Cause

These values have no scale of their own. Nor has a subquery's column whose values differ in scale, such as `coalesce(price, 0)`.

## Fix

A stored column is a `DECIMAL`, which has one scale, so it needs a new column type. Equal values of a `DISTINCT` or a group can differ
in scale, and PostgreSQL keeps whichever its plan reads first. An error would refuse common views, such as a rate of 1 in 30,000, which has 24 decimals.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.keepsTheScaleOfADistinctQuotient` and `keepsTheDigitsOfAProductInAView` are expected to fail.
