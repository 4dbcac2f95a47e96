# Rows of NULLs at the end of a CSV file with CRLF are skipped

- Ids: N9a
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

pandas on Windows writes a row of NULLs as `,` and CRLF. If all such rows are at the end of the file, the load skipped them. A title, an unnamed column or a delimiter at the end of each row made it skip them anywhere.

## Cause

Excel writes the unused rows below a table with the same bytes.

## Fix

The reader [no longer guesses](../ambiguous-input.md) from the layout: such a row needs `empty_rows`, unless the table cannot hold it.

## Failed attempts

None.

## Cost

A spreadsheet with unused rows needs `empty_rows=skip` if all its columns are nullable.

## Tests

`CsvReaderTest.requiresAnOptionForAmbiguousEmptyRows` and `requiresAnOptionForAnEmptyRowBelowATitle`.
