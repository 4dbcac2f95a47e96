# A timestamp in a partition directory is read as UTC

- Status: open
- Ids: K19
- Rank: 2
- Found by: a model, reading the manual's caveats

**Symptom.** Spark writes `hour=2027-01-07 12%3A00%3A00` in its session's time zone. A TIMESTAMPTZ column gets 12:00 UTC.

**Cause.** Neither the path nor the files of every format record the zone.

**Possible fix.** Refuse such a value unless a new option names the zone. That refuses output in UTC too, which loads correctly today. Not tried.

**Test.** `InputFilesTest.refusesPartitionValueOfUnknownTimeZone`, an expected failure.
