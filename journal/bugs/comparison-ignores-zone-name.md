# A condition ignored the zone name of a timestamp

- Status: fixed
- Ids: a lead beside sqltest-1
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** Over HTTP, `ts = '2027-01-01 10:00:00 America/New_York'` found 10:00 in a `TIMESTAMP` column, while [an offset](comparison-ignores-offset.md) was refused.

**Cause.** DuckDB's cast drops any word after the time, even `PM`, and `OffsetLiterals` knew only offsets.

**Fix.** It also refuses such a word, unless that names UTC.

**Cost.** Such statements and views need a cast.

**Test.** `TextValueTest.refusesToCompareATextWithAZoneNameToATimestamp` failed without the fix.
