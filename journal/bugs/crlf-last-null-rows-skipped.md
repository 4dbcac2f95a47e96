# Rows of NULLs at the end of a CSV file with CRLF are skipped

- Ids: N9a
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: In a CSV file with CRLF line endings, rows of only NULLs below the last value are taken for a spreadsheet's unused rows and skipped, unless the option `empty_rows=null` is set.

## Symptom

pandas on Windows writes a row of NULLs as `,` and CRLF. If all such rows are at the end of the file, the load skips them.

## Cause

Excel writes the unused rows below a table with the same bytes.

## Fix

None is possible while such spreadsheets load without an option: one file would need two results. Removing `isPadding` from `CsvReader` refuses both. [Empty rows between values](crlf-null-rows-skipped.md) are refused already.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`CsvReaderTest.neverSkipsALastRowOfNullsWithCarriageReturns` is expected to fail.
