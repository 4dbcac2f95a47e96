# A decimal parameter with many fractional digits fails against large values

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of the clients
- Known issue: A comparison with a decimal parameter of many fractional digits, such as Python's `Decimal(1) / 3`, fails with a conversion error if the other value's integer digits and those digits exceed 38; round the parameter.

## Symptom

`n > $1` with a decimal of 28 fractional digits got `INVALID_SQL` on a BIGINT or DECIMAL column with a value of 14 or more digits. As a string, which the previous clients sent, it was rounded to the column's type.

## Cause

A [typed parameter](bug-parameters-sent-as-text.md) keeps its scale. DuckDB casts both sides to DECIMAL(38,28), which leaves 10 integer digits.

## Fix

An exact comparison of decimals whose common type exceeds 38 digits. Rounding the parameter would bring back the wrong answers.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`test_compares_large_value_with_decimal_quotient` is expected to fail.
