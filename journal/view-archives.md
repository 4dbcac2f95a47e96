# Totals that outlive expired rows

## Problem

Users keep rows for months and totals for years. A table's TTL of three days cut a daily view's total from 1,000 to 300, because a view is its query over the live rows.
Partial aggregates could not simply stay: they are disposable, belong to files, and an expiry reads no rows.

## Where the groups are stored

| Option | Verdict |
|---|---|
| Keep the partial aggregates of expired files in the table's index | A cutoff divides files, and the time buckets of partial aggregates are finer than the view's keys, so a monthly total would shrink day by day under the view's TTL. Every reader of entries would need a new kind. |
| Keep expired rows behind a delete that only the view ignores, until compaction aggregates them | A later delete of other columns must not reach them, so each scan would need the order of two kinds of deletes. |
| **An ordinary table of groups, with the view's own keys** | Built. Backups, `verify`, time travel, compaction, tiers, the TTL and erasure needed no change. |

A key that is a column of the table keeps its id, name and type there. A stored delete predicate and a policy's filter therefore apply to the archive unchanged, and a statement without a stored predicate tests only keys exactly if it binds on the archive.

## How a view reads it

Rewriting the view's SQL into a union would serve both executors, but needs SQL for each bound expression, and DuckDB cannot merge the sketches.
A mark on the scan was rejected too: any operator that ignored it, such as a count from metadata, would give a wrong total.

The planner instead splits the view's aggregation before it optimizes, and adds the archive as a second table (`ViewAggregates`). Filter pushdown, partial aggregates, policies, fragments and read sets then see an ordinary plan.
In a statement that DuckDB runs, the view is a source that Java computes, and has no SQL to fall back to.

Two readers would have bypassed that silently, and were found by reading the code. The comments that marked a view in DuckDB's text are dropped by any rewrite that parses it, so this marker is an identifier.
The PostgreSQL port replaces a view by its template in another time zone, so these views store none.

## How rows expire

A blind delete would lose a late row that arrives between the aggregation and the commit, or archive a row that was erased meanwhile.

| Option | Verdict |
|---|---|
| A delete that applies only up to the snapshot's sequence | Compaction gives its outputs a later sequence, so they would survive it and count twice. |
| One commit with a read of the expired rows | Right, but starves: one row in 10,000 has a clock that is wrong by years, so nearly every commit conflicts. |
| Divide by time after a conflict | History is ordered by tenant, so each part would scan all of a partition, and an erased vehicle has rows in every part. |
| **Divide by key, and then by time** | Built. A part's scan and its chance of a conflict both shrink. |

The division stops at a depth of 16, because a writer that keeps adding expired rows with new keys would make it endless.

Rows whose groups the view's TTL would remove at once, such as those of 1970, are deleted without a read. Each commit also merges the stored groups of the bucket at the cutoff; otherwise a daily view would store each group 48 times.

## Tests

`ArchiveModelTest` compares every version of random histories with lists, in both executors: three time types, a daily and a monthly view, late rows, five kinds of deletes, restores, compaction, and writes between an expiry's aggregation and its commit.
Its first run found [an older bug in restores](bugs/restore-with-view-fails.md).
Three planted bugs failed 3, 3 and 2 of its 3 histories: an expiry without its read of the rows, one that keeps the groups that it merged, and a delete that skips the archive.

On a cluster with 4 million rows, half of them expired within 9 s of `SET TTL`. A restored backup had the same totals, and the next backup lacked a deleted tenant. `chaos` and the differential test have no archives.

## What stands in the way

- An expiry scans the partitions at the cutoff, which cover up to two days, every 30 minutes. For small tenants that is up to 96 times the bytes that expire, in the view's columns. Their partial aggregates are not used. This was not measured on a large table.
- A query holds all of its groups in memory.
- Rows with one key and one timestamp that a writer adds to during each of eight attempts stay until the next expiry.
