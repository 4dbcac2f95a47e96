# The documented Spark job failed on a frame without partitions

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the clients

**Symptom.** For a day without files the job threw "parts is empty" on every retry. Nothing was committed.

**Cause.** A write takes its table from its first part, and the job staged one part for each partition.

**Fix.** The documented job stages one empty part then, so an overwrite also deletes its range. The error names that remedy.

**Failed attempts.** None. Ignoring an empty list was rejected, since an overwrite would silently keep its old rows.

**Cost.** A job that was copied from an earlier manual needs the same change.

**Test.** `SparkWriteTest.overwritesWithAFrameWithoutPartitions`, which has the manual's code. The tester's script showed the failure.
