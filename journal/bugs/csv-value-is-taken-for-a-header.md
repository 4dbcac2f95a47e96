# In a CSV file of text columns, a row and a second header can have the same form

- Status: open
- Ids: retest-ingest-5, part of sinks-9
- Rank: 2
- Found by: an independent tester (a model), testing [the fix of guessed headers](csv-header-is-guessed.md)

**Symptom.** As in 0.3.0, the second header `phone,name` below `name,email` loads as a row if `phone` is no column.

**Cause.** It has the form of the row `ann,user` in a table with the column `user`. The bytes, the table and the options are the same under both readings.

**Partial fix.** Lines with two plausible readings are refused, and the error names the option that loads them: `header_like_rows` or `delimiter`. That covers a line that would load as a header, and one that repeats the first name or half of the names at their position. Letter case no longer decides, so `Name,phone` is refused like `name,phone`.

**Why the rest has no fix.** Refusing every line with one column's name in any field would refuse ordinary files, such as page views with the page `user`. A header without any known name cannot be told from a row at all. Neither header could load as a file of its own without `unknown_columns`.

**Failed attempts.** Each rule that let more files load also [loaded a header as a row](text-with-two-readings-loads.md), and [its rows into wrong columns](second-header-with-ignored-column-loads.md).

**Cost.** Some files that 0.3.0 loads need the option: `ID,Idaho` below `id,name` and `A2,active` below `sku,active`, if all columns hold text; and with `unknown_columns=ignore`, `u1,email` below `id,contact` if the table has the column `email`, or `Status,7` below `status,trace_id`. The one-column file `channel` above `active|email` needs `delimiter` if those are columns.

**Tests.** `CsvAmbiguityTest.needsOptionForLineThatRepeatsANameInAnotherCase`. `refusesSecondHeaderWithAMovedNameAndAnUnknownName` is an expected failure.
