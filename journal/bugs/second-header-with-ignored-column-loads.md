# A second CSV header with other columns loaded as a row, if one of its columns was ignored

- Status: fixed
- Ids: retest-late-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** In a table of text columns with `unknown_columns=ignore`, `city,zip,source` below `name,email,source` loaded as a row, and the rows after it went into the wrong columns. So did `phone,name`. Release 0.3.0 does the same.

**Cause.** `LaterHeaders` weighed the number and kind of names in a line, although with `ignore` one known name makes a header.

**Fix.** If all loaded columns hold text, every line that would load as a header is refused. With `ignore`, that is any line with a column's name. With any options, so is a line that repeats a loaded name in its own field. `header_like_rows=load` declares that the file has one header.

**Failed attempts.** None. Counting the ignored names was rejected without a run, because `phone,name` would still load.

**Cost.** [Valid files with such values](csv-value-is-taken-for-a-header.md) need the option.

**Tests.** `CsvAmbiguityTest.refusesSecondHeaderWithOtherColumnsAndAnIgnoredOne`, `refusesSecondHeaderWithOtherColumns` and `needsOptionForRowThatWouldLoadAsAHeader`.
