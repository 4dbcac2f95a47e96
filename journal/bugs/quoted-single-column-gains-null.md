# A blank last line of a quoted CSV column loads as a NULL

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

A file with the lines `"a"`, `1` and a blank one loaded as two rows, with LF and with CRLF. A NOT NULL column refused it. The previous release skips that line.

## Cause

`lockstep sql` [marks a result with NULL rows](csv-load-drops-null-rows.md) by quoting only its first column name. With one column, every writer that quotes its header produces that mark.

## Fix

For one column, the mark is now a byte order mark, a quoted name and LF together, with no needless quotes around the values. The CLI writes it only if the last row is NULL. A quoted header alone decides nothing, so the usual rule for empty rows applies.

Any mark that is valid CSV can be imitated; this one needs all of those properties and a stray blank line. Writing the NULL as `""` would break scripts that test the last line, and a space in the name would change it for every reader.

## Failed attempts

Ignoring the mark if a value has needless quotes too left out files of numbers, such as those of R.

## Cost

Such an export starts with a byte order mark. pandas and DuckDB ignore it; Python's `csv` needs the encoding `utf-8-sig`.

## Tests

`CsvReaderTest.neverLoadsALastBlankLineBelowAQuotedHeaderAsNull` failed without the fix. `CommandProcessTest.loadsItsOwnExportOfEveryType` loads exports of one text column and of one numeric column.
