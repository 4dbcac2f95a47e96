# `null_value` also matches a quoted field

- Ids: clients-9
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

R writes NULL as `NA` and the string as `"NA"`. With `null_value=NA`, both loaded as NULL.

## Cause

Commons CSV tells quoted from unquoted text for only one null string, and `CsvRecords` needs that for the empty field.

## Fix

With the option, `NullValues` runs a second parser for its text. Quotes make it a string in VARCHAR and BLOB, as they do for the empty field.
A writer that quotes every field also quotes its NULLs. So a file in which a text column has the value, and which never has it unquoted, is refused; `null_value='"NA"'` loads it.

## Failed attempts

None.

## Cost

A file is parsed twice if the option is set. Not measured.

## Tests

`CsvReaderTest.keepsQuotedTextThatEqualsTheNullValue` and `requiresQuotesInTheOptionIfTheNullValueIsAlwaysQuoted` failed without the fix.
