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

**Stored results.** Compaction could remove live rows of a `LATEST BY` table, or revive deleted ones, if a column was dropped in the same commit as a delete on that column, or before that delete had been compacted. Other tables are not affected. Before upgrading, tag the version of the `DROP COLUMN` if it is still retained.

1. List the candidates: `SELECT table_schema, table_name FROM information_schema.table_options WHERE option_name = 'latest_by'`.
2. For each that has had a column dropped, find that commit's version N with `lockstep log --table d.t`. That version has the right rows.
3. After the upgrade, run `CREATE TABLE d.good CLONE d.t AT VERSION N`. Rows of `FROM d.good EXCEPT FROM d.t` that no later commit changed were lost, and such rows of the reverse query were revived. `lockstep diff` does not show them.
4. Without later writes, `lockstep restore d.t --at-version N` repairs the table. Otherwise run `INSERT OR REPLACE INTO d.t FROM d.good`, and repeat the first delete by its keys, and all later deletes. If N has expired, use a tag or backup from before the drop and repeat the delete, or load the source again.
