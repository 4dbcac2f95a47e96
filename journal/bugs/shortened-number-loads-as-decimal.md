# A number that a spreadsheet has shortened loads into DECIMAL

- Ids: none
- Rank: 2
- Status: fixed
- Finder: a review of the file readers (a model)

## Symptom

`1.23457E+17`, which Excel writes for a long id or amount, loaded into DECIMAL as 123457000000000000. `1E+12` also loaded into BIGINT.

## Cause

Only integers were checked for omitted digits, and only if they had more than one digit left.

## Fix

`NumberParser` refuses the spreadsheets' form, `E+` with an exponent of 11 or more and omitted digits, for both types. `1e+12` of R and pandas, `1.5E12` of Java and `1.5E+3` of Python's `Decimal` still load into DECIMAL.

## Failed attempts

None.

## Cost

An exact large number in that form must be written with all its digits.

## Tests

Three new cases of `TextValuesTest.refusesInvalidAndAmbiguousForms` failed without the fix.

The first fix missed an exponent of three digits, such as `E+017`; a fourth case shows that.
