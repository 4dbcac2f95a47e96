# A race with view DDL left a table that could not be dropped or restored

- Status: fixed
- Ids: derived-5, core-4, review-10
- Rank: 2
- Found by: an independent tester (a model), testing derived data, the core, and siblings of known mistakes

**Symptom.** A restore, replacement or clone had a base before `DROP MATERIALIZED VIEW`, or a `DROP VIEW` one before the view became materialized. The table kept a rollup without a view. The next replacement gave `INTERNAL`, and `DROP TABLE` asked to drop the missing view.

**Cause.** The transfer of views to a new table recorded no read of them. The digest of a view covered only its name and SQL.

**Fix.** DDL on a table reads the view of each rollup, and removes a rollup that has none, which repairs affected tables. A definition read has a second digest, over all fields of a view. Changing the first would have made nodes of two releases refuse each other's commits.

**Tests.** `ViewConflictTest`, and the pairs with view DDL in `ConflictModeTest`.

**Cost.** A commit carries nine more bytes for each definition that it read, and its node computes two digests; not measured. A sequencer of 0.3.0 checks only the first.
