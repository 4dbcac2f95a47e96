# A timestamp in a partition directory was read as UTC

- Status: fixed
- Ids: K19
- Rank: 2
- Found by: a model, reading the manual's caveats

**Symptom.** Spark writes `hour=2027-01-07 12%3A00%3A00` in its session's time zone. A TIMESTAMPTZ column got 12:00 UTC.

**Cause.** Neither the path nor the files of every format record the zone.

**Fix.** TIMESTAMPTZ refuses a time of day without an offset in a directory, unless the option `partition_time_zone` names the zone. Imports take that option too. A time that a change of the clocks skips or repeats is refused. Without the option, a TIMESTAMP column keeps the time as written, and a date is midnight in UTC.

**Failed attempts.** None.

**Cost.** Spark's output in UTC needs `partition_time_zone=UTC`.

**Tests.** `InputFilesTest.refusesPartitionValueOfUnknownTimeZone` and `readsPartitionValueOfKnownTimeZone`, `ForeignFilesTest.importsTimestampPartitionOnlyWithItsTimeZone`.

**Stored results.** TIMESTAMPTZ values from partition directories that Spark wrote in another zone than UTC, and DECIMAL values from numpy's text of a double from 10^19.
