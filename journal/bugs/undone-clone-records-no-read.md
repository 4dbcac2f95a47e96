# A query of a clone that was rolled back recorded no read

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** A transaction cloned `t`, summed the clone, rolled back to a savepoint and stored the sum. It committed after another one that had seen no sum and inserted into `t`: a write skew.

**Cause.** A rollback drops the reads of the tables that it removes, and the source of a clone counted as read only if the commit changed it.

**Fix.** Undoing a clone of the base version records a read of all rows and the schema of its source.

**Unchanged.** A clone that is kept does not conflict with later ingest, also if the transaction queries it. The manual promises that: like a clone with `AT VERSION`, it is a copy of a fixed version. To depend on the current rows, query the source.

**Tests.** `SavepointTest.readsTheSourceOfAnUndoneClone` failed without the fix. `ignoresIngestIntoTheSourceOfACloneThatPrecedesTheSavepoint` covers the kept clone.
