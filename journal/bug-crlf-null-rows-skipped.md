# Rows of NULLs in a CSV file with CRLF are skipped

- Ids: N9a
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: In a CSV file with CRLF line endings, a row of only NULLs is taken for a spreadsheet's unused row and skipped, unless the option `empty_rows=null` is set.

## Symptom

pandas on Windows writes a row of NULLs as `,` and CRLF. The load skips it.

## Cause

Excel writes an unused row with the same bytes, and its files must load without an option.

## Fix

No reader can tell the two apart. A refusal would be exact, but would stop ordinary spreadsheets from loading.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`CsvReaderTest.neverSkipsARowOfNullsWithCarriageReturns` is expected to fail.
