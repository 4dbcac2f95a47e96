# A second CSV header with other columns loads as a row, if one of its columns is ignored

- Status: open
- Ids: retest-late-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** In a table of text columns with `unknown_columns=ignore`, `city,zip,source` below `name,email,source` loads as a row, and the rows after it go into the wrong columns. Release 0.3.0 does the same.

**Cause.** `LaterHeaders.hasOnlyColumnNames` does not count the ignored names of the first header.

**Fix left to try.** Count them.

**Test.** `CsvAmbiguityTest.refusesSecondHeaderWithOtherColumnsAndAnIgnoredOne` is expected to fail.
