# A blank last line of a quoted CSV column loads as a NULL

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the clients
- Known issue: If a CSV file has one column, a quoted header above unquoted values, and blank lines at its end, each of those lines loads as a NULL, unless the option `empty_rows=skip` is set.

## Symptom

A file with the lines `"a"`, `"x"` and a blank one loaded as two rows, with LF and with CRLF. A NOT NULL column refused it. The previous release skips that line.

## Cause

`lockstep sql` [marks a result with NULL rows](bug-csv-load-drops-null-rows.md) by quoting only its first column name. With one column, every writer that quotes its header produces that mark.

## Fix

`CsvHeader` no longer sees a mark if a value near the start has needless quotes too. The rest, such as R's output of numbers, needs a mark that differs from a quoted header, or a refusal of such a file. The refusal would also stop the CLI's own export of one column that ends with NULL from loading without an option.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`CsvReaderTest.neverLoadsALastBlankLineBelowAQuotedHeaderAsNull` is expected to fail. `doesNotTakeTheHeaderAboveNeedlessQuotesForAMark` failed without the partial fix.
