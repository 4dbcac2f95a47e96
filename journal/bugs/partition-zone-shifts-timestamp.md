# `partition_time_zone` shifted a partition column without a zone

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `Europe/Berlin`, the TIMESTAMP partition `2027-01-07 00:00:00` was stored as 23:00 of the day before. A directory that also had a TIMESTAMPTZ partition could not be loaded correctly. No release has the option.

**Cause.** [The option](timestamp-partition-has-no-offset.md) applied to both types.

**Fix.** A TIMESTAMP keeps the time as written, and a time of day that the option would shift is refused: the path does not say whether it is a local time or an instant.

**Failed attempt.** Ignoring the option for TIMESTAMP only changed the guess. An independent tester (a model) loaded Spark's instants an hour off.

**Cost.** A directory with both kinds of partition, written in another zone than UTC, needs TIMESTAMPTZ or VARCHAR for both.

**Test.** `InputFilesTest.readsPartitionValueOfKnownTimeZone`.
