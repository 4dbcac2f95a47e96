# Creating or dropping a materialized view aborted transactions on its table

- Status: fixed
- Ids: derived-7
- Rank: 3
- Found by: an independent tester (a model), testing derived data

**Symptom.** A transaction that had queried the table got "the schema has changed", although no column had.

**Cause.** The value of a schema read was the schema's id, which also rises with each change of rollups.

**Fix.** The [second digest](view-ddl-race-orphans-rollup.md) of a schema read covers the schema without its rollups and id.

**Test.** `ViewConflictTest.commitsATransactionThatQueriedTheTable`.

**Cost.** The sequencer hashes the schema for each such read; not measured.
