# Two forms of text that have two readings loaded without an error

- Status: fixed
- Ids: retest-ingest-2, retest-ingest-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** With `unknown_columns=ignore` and one loaded column, the second header `Email,2024` of a concatenated CSV file loaded as a row; release 0.3.0 refused it. `9007199254740992.0`, which pandas writes for a rounded integer, loaded into a `DECIMAL` with decimal places.

**Cause.** The reader took a number in a line as proof of a row, so that the valid row `Status,7` would load. The second text has the form of [an exact decimal](large-float-changes-in-decimal.md).

**Fix.** The test for a number is deleted. A line that repeats the loaded names is refused, also in a file of one column, and the error names the new option `header_like_rows=load`.
A final `.0` from 2^53 is refused for every scale but 1, also on the fast path for up to 18 digits. `LockstepHttpClient` sends such a `BigDecimal` without it.

**Failed attempts.** None. A refusal for scale 1 was rejected without a run: a query writes that column's own values so, and its output must load again. The stored number then equals both the text and the double.

**Cost.** `Status,7` below `status,trace_id` needs the option, as it cannot be told from `Email,2024`. Other writers of an exact decimal from 2^53 to 10^16 must omit the `.0`, or write two places.

**Tests.** `CsvAmbiguityTest.refusesSecondHeaderWithAnotherCaseAndANumericName`, `LargeFloatTest.refusesTextOfALargeDoubleForDecimalWithAScale` and `treatsFinalZeroAlikeInColumnsOfEighteenDigits`.
