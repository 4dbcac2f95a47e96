# `null_value` also matches a quoted field

- Ids: clients-9
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: With the CSV option `null_value=NA`, the quoted string `"NA"` also loads as NULL.

## Symptom

R writes NULL as `NA` and the string as `"NA"`. With `null_value=NA`, both load as NULL.

## Cause

Commons CSV tells quoted from unquoted text for only one null string, and `CsvRecords` needs that for the empty field.

## Fix

A parser that reports the quotes of each field, and a rule for writers that quote every field, NULLs included.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`CsvReaderTest.keepsQuotedTextThatEqualsTheNullValue` is expected to fail.
