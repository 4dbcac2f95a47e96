# COMMIT hung after 100 UPDATEs with a function in WHERE

- Status: fixed
- Ids: none; release 0.3.0 has it
- Rank: 2
- Found by: an independent tester (a model), testing the core

**Symptom.** A transaction ran `UPDATE ... WHERE lower(email) = ...` 100 times, and another client upserted an unrelated row. `COMMIT` gave no answer in 60 s. With 50 statements it took 28 s.

**Cause.** A condition that cannot be stored is kept as a correlated subquery, and so is any condition on a widened column. `TableCheck` joined all of them with `OR`, and DuckDB's time grows with about the fourth power of their number.

**Fix.** [The groups of conditions](conflict-check-crashes-on-many-lists.md) count a subquery as two joins, so a statement has at most eight. The commit takes 0.5 s.

**Test.** `ManyConditionsConflictTest.commitsAHundredUpdatesWithAFunction`, and `namesTheEarliestConflictInAnyGroup` with widened and dropped columns.

**Cost.** One scan for every eight such conditions. [A long check can still starve under ingest](long-conflict-check-starves.md).
