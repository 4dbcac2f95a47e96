# CSV rows above a second header were skipped as a title

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the caveats of the manual

## Symptom

The lines `name`, `ann`, `bob`, `name,city`, `cy,Rome` loaded one of three rows. The header `"a"," b"` made the reader trim all values.

## Cause

Every line with one value counted as a title. The test for padding saw the names after their quotes had been removed.

## Fix

`CsvTitle` refuses a line that has a column's name or that the table can hold, and names the new option `skip_lines`. Only unquoted spaces are padding. See [the decision](../ambiguous-input.md).

## Failed attempts

The first check ignored `null_value`, so `NA,` above a numeric column was still skipped.

## Cost

A title that a spreadsheet padded with delimiters needs `skip_lines` if it is in a text column and all other columns are nullable.

## Tests

`CsvReaderTest.requiresAnOptionToSkipLinesThatMayBeRows` and `CsvColumnNameTest.doesNotTakeAQuotedSpaceForPadding`.
