# Compaction removed a column that a pending delete compares

- Status: fixed
- Ids: maintenance-1, maintenance-2
- Rank: 1
- Found by: an independent tester (a model), testing storage, compaction and cleanup

**Symptom.** On a `LATEST BY` table, `DELETE ... WHERE status IS NULL` was followed by `DROP COLUMN status`. Seconds later, 1 of 270,000 rows was left. With `status = 'retired'`, the deleted rows returned.

**Cause.** Compaction rewrites [a prefix](../latest-by.md) of such a table, and the output stays below the later deletes. The prefix had the latest schema, so the output lacked the column, and the delete read it as NULL.
A major step, the resolution of a large upsert and a minor merge all did that. The third had only been suspected.

**Fix.** `Table.getRewriteSchema` adds the dropped columns that a delete after the prefix compares. `TableRewriter`, through which all three pass, writes them. The major planner takes such a file for outdated only once the delete is in the prefix.
Postponing the rewrite was rejected on paper: a large upsert must be resolved before a delete of its own commit can enter a prefix.

**Tests.** `PrefixRewriteTest` has each path. `LatestByModelTest.equalsTheModelWhileColumnsChange` draws drops, renames and widenings between deletes, late upserts, restores and rewrites. Its three seeds all failed without the fix.

**Cost.** Such a file is rewritten once more, so the column's bytes stay until the upserts before the delete are merged. Planning lists the pending deletes of a `LATEST BY` table with a dropped column; not measured. The format is unchanged.
