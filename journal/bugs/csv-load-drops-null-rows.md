# A CSV load drops rows of NULLs

- Ids: N9a
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

The CSV output of `lockstep sql` loaded with 2 of its 4 rows, and exit code 0.

## Cause

`CsvReader` skipped every row without a value, and the blank lines that end a file of one column.

## Fix

A program's row of NULLs and a spreadsheet's unused row have the same bytes, so no single default is right: loading them all adds rows to spreadsheets, and refusing them all stops spreadsheets and exports from loading.

`lockstep sql` now marks such a result by quoting only its first column name, which is valid CSV for every reader. Other files are decided by the table (a NOT NULL column) or by a spreadsheet's layout. What remains is refused, and the error names the new option `empty_rows`. [One case stays open](crlf-last-null-rows-skipped.md). One column needs [a longer mark](quoted-single-column-gains-null.md).

## Failed attempts

None.

## Cost

A file with LF line endings and rows of only delimiters needs the option if all of its columns are nullable. The header of an export with a row of NULLs has two more quotes.

## Tests

`CsvReaderTest.requiresAnOptionForAmbiguousEmptyRows`, `readsEmptyRowsBelowAMarkedHeaderAsNulls` and `CommandProcessTest.loadsItsOwnExportOfEveryType` failed without the fix. `tellsNullFromEmptyAndPaddedText` had asserted that a last NULL is dropped; the first of these tests now covers that input. `known_csv_load_drops_null_rows.py` holds.
