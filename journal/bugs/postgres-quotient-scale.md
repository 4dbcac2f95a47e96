# A quotient loses its scale across a subquery

- Ids: N7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

A quotient of 1e16 or more that a subquery returns, divided again, has no decimals, where PostgreSQL keeps those of the first quotient. 16 digits are still right.

## Cause

A subquery passes a quotient as a key, which must be equal for equal numbers, and so cannot hold the scale. The scale of a quotient is at least that of its dividend.

## Fix

If a division, root, logarithm or power reads a key without a scale, the statement is translated again with `Scales`. A subquery or
common table then returns each scale in a hidden column, also through `UNION ALL`, and stars and whole rows list the other columns.
Scalar subqueries, `sum`, `avg`, variances, `min`, `max`, `greatest`, `least` and window functions compute the scale beside the key.

A value whose scale is still unknown, as after `DISTINCT` or in a view's column, fails with `0A000` if its quotient would have no decimals.
[The digits after the 16th](postgres-quotient-last-digits.md) can still differ for such a value.

## Failed attempts

None.

## Cost

Such a statement takes one more translation pass, and one more aggregate for each aggregate of quotients. A checked quotient is
computed twice. Not measured. The check also refuses a quotient of 1e16 or more that is an integer.
The translation grows exponentially with nested quotients of scalar subqueries or of `greatest`: 12 and 6 levels exceeded 256 MiB of query memory.

## Tests

All cases of `ValueSemanticsTest.keepsTheScaleOfAQuotientAcrossASubquery` and
`refusesAQuotientWhoseDecimalsDependOnAnUnknownScale` fail at `9f13285c`. The last section of `quotients.sql` compares all digits with PostgreSQL.
All written cases also passed with scales tracked in every statement. The reproduction holds.
