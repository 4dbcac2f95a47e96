# Rows of NULLs in a CSV file with CRLF are skipped

- Ids: N9a
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

pandas on Windows writes a row of NULLs as `,` and CRLF. The load skipped it.

## Cause

CRLF, or an earlier blank line, counted as proof of a spreadsheet, whose unused rows have the same bytes.

## Fix

An empty row above a value is now refused with the option `empty_rows`, whatever the line ending, unless the header or the table decides. Rows below the last value [stay open](crlf-last-null-rows-skipped.md).

## Failed attempts

None.

## Cost

A spreadsheet with an empty row between its rows needs `empty_rows=skip` if it has no title or unnamed column and all of its columns are nullable.

## Tests

`CsvReaderTest.neverSkipsARowOfNullsBetweenValues` failed without the fix. Two inputs of `readsTheSameRowsFromEverySavedForm` and `skipsEmptyRowsOfSpreadsheets` had asserted the skip; they now have a title or an unnamed column.
