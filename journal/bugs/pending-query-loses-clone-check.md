# A query in a transaction removed the conflict check of a clone

- Status: fixed
- Ids: derived-4, review-9
- Rank: 1
- Found by: an independent tester (a model), testing derived data, and siblings of known mistakes

**Symptom.** A transaction cloned a table or dataset, queried it, and swapped the clone with its source. It committed although another client had added a row, which the new table lacked.

**Cause.** A query stores the results of the pending operations, and the commit reuses them. They had the changes and reads, but not the list of clone sources, which `Workspace` kept apart from the reads.

**Fix.** `ReadTracker` holds the sources, and `PendingResult` stores them. A changed source's schema now counts as read too, because the swap also lost a concurrently added column.

**Test.** `ConflictModeTest` commits 60 pairs plainly, with cold caches, after pending queries, with savepoints and with rolled-back writes. The verdicts must agree, and an accepted commit must have its serial effect. Four clones failed without the fix.

**Cost.** Such a swap conflicts with an `ALTER TABLE` of its source. Nodes of 0.3.0 ignore the stored sources, so the fix holds once all nodes are upgraded.

**Stored results.** A transaction that cloned a table, ran a query and then changed the source could drop concurrent rows. They are in the renamed table, or in the version before that commit.
