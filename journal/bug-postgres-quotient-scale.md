# A quotient loses its scale across a subquery

- Ids: N7
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known bugs
- Known issue: On the PostgreSQL port, dividing a `numeric` quotient that a subquery returns can give fewer digits than PostgreSQL does (at least 16), so a result of 1e16 or more loses its decimals.

## Symptom

A quotient of 1e16 or more that a subquery returns, divided again, has no decimals, where PostgreSQL keeps those of the first quotient. 16 digits are still right.

## Cause

A subquery passes a quotient as a key, which must be equal for equal numbers, and so cannot hold the scale. The scale of a quotient is at least that of its dividend.

## Fix

The scale must travel in a hidden column, through stars, DISTINCT, set operations and aggregates. Refusing every division of such a column would break common ratios of averages.

## Failed attempts

None.

## Cost

None.

## Tests

`ValueSemanticsTest.keepsTheScaleOfAQuotientAcrossASubquery` is expected to fail. That case of the reproduction still fails.
