# Two forms of text that have two readings load without an error

- Status: open
- Ids: retest-ingest-2, retest-ingest-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** With `unknown_columns=ignore` and one loaded column, the second header `Email,2024` of a concatenated CSV file loads as a row; release 0.3.0 refused it. `9007199254740992.0`, which pandas writes for a rounded integer, loads into a `DECIMAL` with decimal places.

**Cause.** The first has the form of the valid row `Status,7`, whose refusal was [a bug](csv-header-is-guessed.md). The second has the form of [an exact decimal](large-float-changes-in-decimal.md).

**Fix left to try.** Refuse both forms, and name an option that loads them. That refuses the valid files too.

**Test.** `CsvAmbiguityTest.refusesSecondHeaderWithAnotherCaseAndANumericName` and `LargeFloatTest.refusesTextOfALargeDoubleForDecimalWithAScale` are expected to fail.
