# A decimal parameter with many fractional digits fails against large values

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

`n > $1` with a decimal of 28 fractional digits got `INVALID_SQL` on a BIGINT or DECIMAL column with a value of 14 or more digits. As a string, which the previous clients sent, it was rounded to the column's type.

## Cause

A [typed parameter](parameters-sent-as-text.md) keeps its scale. DuckDB casts both sides to DECIMAL(38,28), which leaves 10 integer digits.

## Fix

For a constant of 20 or more fractional digits, `LongDecimals` compares a value that is far from it as a DOUBLE, and any other value exactly. The value's magnitude then decides, so no result changes.
This covers comparisons, BETWEEN and IN, for parameters and literals, in queries and DML. A tester found that [BETWEEN lost its common type](between-loses-common-type.md).

## Failed attempts

None.

## Cost

DuckDB evaluates the other operand up to three times, and cannot push such a comparison into its Parquet reader; not measured.
A volatile operand, a constant of 38 significant digits, and arithmetic such as `n + $1` still overflow as in DuckDB.

## Tests

`ConstantOperandTest.comparesALongDecimalExactly` and `keepsTheNameOfAComparisonWithALongDecimal` failed without the fix. `test_compares_large_value_with_decimal_quotient` was the expected failure.
