# A numeric of more than 64 decimals could equal a different value of a column

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fix that [accepts long parameters](postgres-long-numeric-parameter-refused.md)

## Symptom
With the parameter 1 + 1e-71, `DELETE FROM p WHERE v = $1` deleted the row with 1.00, and `v < $1` missed it. `round(greatest(0, $1), 2)` gave 0.01 for a value just below 0.005. PostgreSQL 15 does neither.

## Cause
The [key](../postgres-numeric.md) of a numeric was rounded to the nearest of 64 decimals, which could be a short decimal or a tie between two.

## Fix
If an inexact key would have at most 39 decimals, it moves by 1e-64 towards the exact value. It then compares with every DECIMAL, and rounds to every DECIMAL, as that value does.

## Failed attempts
None.

## Cost
Such a result is off by up to 1e-64, not half of that. Two numbers that both exceed 38 decimals still compare by 64 decimals. One more division for a value of more than 64 decimals; not measured.

## Tests
Four cases of `LongNumericParameterTest.comparesDigitsAfterThe64thDecimal`, and `roundsOnceAfterAComparison`, failed without the fix.
