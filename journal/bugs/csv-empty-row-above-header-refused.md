# An empty row above a CSV header refused the file

- Status: fixed
- Ids: csv-1
- Rank: 3
- Found by: an independent tester (a model), testing files as spreadsheets save them

**Symptom.** A spreadsheet writes an empty first row as `,`. The load asked for `skip_lines`; release 0.2.0 loaded the file.

**Cause.** The check for rows above the header took it for a row of NULLs.

**Fix.** A record without any value is skipped above the header.

**Failed attempts.** The first fix also skipped `"",""`, a row of empty strings. A second tester found that, and it is refused again.

**Cost.** A row of NULLs that a file without a header contributes before a concatenated header is skipped. `CsvReaderTest` required the refusal for `,`, and no longer does.

**Test.** `CsvAmbiguityTest.skipsEmptyRowsAboveTheHeader`.
