# A commit that read its own late row deleted another client's row

- Status: fixed
- Ids: history-1
- Rank: 1
- Found by: an independent tester (a model), testing histories of tables

**Symptom.** A commit with the base `"latest"` upserted a row into a `LATEST BY` table, and then deleted by an evaluated condition that the row matched. A concurrent commit's newer row of that key, which did not match, was deleted.

**Cause.** Whether an upserted row takes effect depends on its key's live row. Without a numeric base the keys were no read, and the later scan recorded only its own predicate.

**Fix.** `ReadTracker` adds the written keys to any read that follows such a write. An upsert alone still reads nothing.

**Test.** `LatestByTest.rerunsAReadOfItsOwnRowThatAConcurrentCommitMakesLate`.

**Cost.** Such a commit runs again after a concurrent write of its keys; not measured.

**Stored results.** With the base `"latest"`, a commit that upserted into a `LATEST BY` table and then read it could delete a concurrent, newer row. Upsert those rows again.
