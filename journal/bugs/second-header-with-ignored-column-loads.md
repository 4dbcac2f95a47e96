# A second CSV header with other columns loaded as a row, if one of its columns was ignored

- Status: fixed
- Ids: retest-late-2, atkingest-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** In a table of text columns with `unknown_columns=ignore`, `city,zip,source` below `name,email,source` loaded as a row, and the rows after it went into the wrong columns. So did `phone,name`. Release 0.3.0 does the same.

**Cause.** `LaterHeaders` weighed the number and kind of names in a line, although with `ignore` one known name makes a header.

**Fix.** If all loaded columns hold text, a line that would load as a header is refused. With `ignore`, that is a line with a column's name, unless it has only one, no loaded field holds its own name or exactly another column's, and a field is an email address or a number other than a year. With any options, so is a line that repeats the first name, or half of the loaded names, with their position and letter case. `header_like_rows=load` declares that the file has one header.

**Failed attempts.** The first fix refused any repeated name, and with `ignore` any column's name. An independent tester (a model), testing that fix, found that it refused the rows `ID,Idaho`, `A2,Nut,active` and `Bob,b@x,email`.
Counting the ignored names was rejected without a run, because `phone,name` would still load.

**Cost.** [Valid files with such values](csv-value-is-taken-for-a-header.md) need the option. As in 0.3.0, a second header loads as a row if it has the form of those rows: `Name,phone` below `name,email`, or with `ignore`, `City,0,1`.

**Tests.** `CsvAmbiguityTest.refusesSecondHeaderWithOtherColumnsAndAnIgnoredOne`, `refusesSecondHeaderWithOtherColumns`, `readsRowWithOneValueThatIsItsColumnsName`, `readsRowWithAColumnNameBesideDataAmongIgnoredColumns` and `needsOptionForRowThatWouldLoadAsAHeader`.
