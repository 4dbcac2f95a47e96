# `partition_time_zone` shifted a partition column without a zone

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `Europe/Berlin`, the TIMESTAMP partition `2027-01-07 00:00:00` was stored as 23:00 of the day before. A directory that also had a TIMESTAMPTZ partition could not be loaded correctly. No release has the option.

**Cause.** [The option](timestamp-partition-has-no-offset.md) applied to both types.

**Fix.** A TIMESTAMP keeps the time as written, as without the option.

**Failed attempts.** None.

**Cost.** To store a partition of instants in UTC, the column must be a TIMESTAMPTZ.

**Test.** `InputFilesTest.readsPartitionValueOfKnownTimeZone`.
