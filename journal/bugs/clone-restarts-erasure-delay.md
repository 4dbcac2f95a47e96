# Each clone or restore restarted the delays of erasure

- Status: fixed
- Ids: history-2
- Rank: 3
- Found by: an independent tester (a model), testing histories of tables

**Symptom.** A table that was swapped with its clone every two days still had a replaced value in its files after eight days.

**Cause.** The copied entries got the time of the clone, from which compaction measures the age of files and deletes.

**Fix.** They keep their times.

**Test.** `CloneTest.keepsTheTimesOfTheEntries`.

**Cost.** A clone of a table with overdue deletes is rewritten at once.
