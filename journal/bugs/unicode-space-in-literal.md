# A Unicode space in a string literal becomes an ASCII space

- Ids: executor-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL answers over HTTP

## Symptom

U+00A0 and U+3000 in a literal changed, after an apostrophe in a block comment or after `\'` in an `E'...'` string.

## Cause

DuckDB replaces Unicode spaces outside quotes before it parses, by a scan that knows neither block comments nor backslash escapes.

## Fix

`ParserInput` blanks comments and respells `\'` as `''`. Both keep the positions in error messages.

## Failed attempts

None.

## Cost

One more tokenization for a new shape of statement. Not measured.

## Tests

`DuckDbDefectsTest.keepsUnicodeSpacesInLiterals` failed without the fix. `executor_unicode_space_in_literal.py` holds.
