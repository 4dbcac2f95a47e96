# The exact conflict check crashed DuckDB after a few hundred IN lists

- Status: fixed
- Ids: none; release 0.3.0 has it
- Rank: 2
- Found by: an independent tester (a model), testing the core

**Symptom.** An `UPDATE` with a numeric base followed 400 other commits that each deleted ten other keys. It got `INTERNAL`, and the process that runs the node's writes crashed. After 200 deletes it took 23 s.
A transaction with 400 queries of the form `v IN (...)` took 26 s to commit. No data was lost.

**Cause.** `TableCheck` put all later tombstones into one `CASE`, and all read predicates into one `OR`. DuckDB plans each IN list of five or more values as a join. The windows of `ExactConflictChecker` bounded the conditions' bytes, but not their number.
One delete with 500 lists had the same effect. The Kafka sink sends that form for composite keys.

**Fix.**

- `ConditionGroups` gives a statement at most 16 joins and 1,024 conditions. The earliest version of all groups is the result. Each statement has its own session, so the scans of finished groups take no memory.
- Groups of tombstones are bisected. The scan applies their union in Java, so one statement usually rules out all of them, and the number of statements is not the product of both numbers of groups.
- `FilterSql` renders the long lists of one predicate after the 32nd with `list_contains`, which needs no join.

Temporary tables of the candidate rows were rejected: one large delete would have had to be copied.

**Elsewhere.** Scans apply tombstones in Java. After 2,000 such deletes, queries and a materialized view answered correctly in 0.1 s, and a commit with the old base took 0.6 s. A transaction ran 400 such deletes in 3 s. With 500 of them, diffs, an Iceberg export, compaction and a commit of 400 overwrites also worked.
[A user's own statement with hundreds of lists](statement-with-many-lists-is-slow.md) was slow too.

**Test.** `ManyConditionsConflictTest.commitsAfterHundredsOfDeletesOfOtherRows` and `checksOneDeleteWithHundredsOfLists` crashed DuckDB before the fix.
`namesTheEarliestConflictInAnyGroup` passes with the single statement too, and so shows equal results. `StoredPredicateTest.matchesTheSameRowsInTheLastOfManyLists` covers `list_contains` by type.

**Cost.** A check opens one session for each statement, not one in all. Each group of reads scans the table again, as each of its reads did.
