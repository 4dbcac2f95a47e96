# A second CSV header with a byte order mark and quotes loaded as a row

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the clients

**Symptom.** In concatenated files that each start with a mark and quote their names, a later header was stored as text, and the rows below it could land in other columns. 0.3.0 does the same.

**Cause.** After the mark the field does not start with a quote, so the parser keeps its quotes, and the check for headers compared them too.

**Fix.** That check removes the quotes with the mark.

**Failed attempts and cost.** None.

**Test.** `CsvAmbiguityTest.refusesSecondHeaderWithOtherColumns`.
