# A CSV file of text columns is refused if a value is a column's name

- Status: open
- Ids: retest-ingest-5, part of sinks-9
- Rank: 2
- Found by: an independent tester (a model), testing [the fix of guessed headers](csv-header-is-guessed.md)

**Symptom.** With `unknown_columns=ignore`, `u1,email` below `id,contact` is refused if the table has the text columns `id` and `email`. So is `Status,7` below `status,trace_id`, and the one-column file `channel` above `active|email`, if those are columns. 0.3.0 loads the first and the last, and also `A2,active` below `sku,active`, which is refused with any options. The error names the option that loads the file: `header_like_rows` or `delimiter`.
Conversely, and as in 0.3.0, the second header `Name,phone` below `name,email` loads as a row if `phone` is no column, because it has the form of `ID,Idaho` below `id,name`.

**Cause.** Each of these files is also a title above a header, or two concatenated files.

**Why it has no fix.** The bytes, the table and the options are the same under both readings. Each rule that let some of these files load also [loaded a header as a row](text-with-two-readings-loads.md), and [its rows into wrong columns](second-header-with-ignored-column-loads.md).

**Tests.** `CsvAmbiguityTest.readsFirstRowWithAColumnNameInAnIgnoredField` and `refusesSecondHeaderWithAnotherCaseAndAnUnknownName`, expected failures.
