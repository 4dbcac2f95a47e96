# BETWEEN with a long decimal and a floating-point bound selects other rows

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

For `n = 1`, `n BETWEEN 1.00000000000000000001 AND 1e1` was true in the Java executor and in plain DuckDB, and false in a fallback or a DELETE.
Separately, the column of a PIVOT aggregate such as `max(n > 0.33333333333333333333)` was named after the rewritten expression. Neither was released.

## Cause

[The comparison of long decimals](long-decimal-parameter-fails.md) split BETWEEN into two comparisons, so a DOUBLE bound no longer gave its type to the other one.
`ValueRewriter` kept the names of select lists only.

## Fix

The split applies under a `CASE` on the bounds' type; with a FLOAT or DOUBLE bound, the original test runs. PIVOT aggregates keep their names.

## Failed attempts

None.

## Cost

A join on such a BETWEEN, with a column as a bound, no longer has a range key; not measured. With a volatile bound, a large value overflows as in DuckDB.

## Tests

Four of the six cases of `ConstantOperandTest.keepsTheCommonTypeOfBetween`, and `keepsTheNameOfAPivotAggregateWithALongDecimal`, failed without the fix.
