# A Kafka task with more than 5,000 partitions failed at its first commit

- Status: fixed
- Ids: opstest-5
- Rank: 3
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** A task with 5,100 partitions failed with `LIMIT_EXCEEDED`, and loaded nothing.

**Cause.** A batch bounded its records, bytes and tables, but not its partitions. Each takes two to five of a commit's 10,000 operations, and a new session stores the position of every one.

**Fix.** A batch ends at 1,000 partitions, and the next one then starts without waiting for the commit interval.

**Failed attempts.** None.

**Cost.** A task with records in more than 1,000 partitions needs several commits for them.

**Test.** `DeliveryTest.loadsMorePartitionsThanOneCommitCanAdvance` failed without the fix.
