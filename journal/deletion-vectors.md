# Resolving a delete once

## Problem

A delete stayed pending until every file that it might affect had been rewritten. A vehicle has rows in every file, so deleting one cost the whole table.

| Load, on 2.3 GB in 60 files | Before |
|---|---|
| 2,200 deletes of one vehicle each | All 2,311 MB rewritten, and appends refused for 202 s |
| 20 overwrites a second, each of one vehicle's past hour | 10 a second passed, with 1.6 MB rewritten for each; 12 of 120 live commits a minute got through |
| One delete, under a materialized view (214 MB) | No tenant could use the view for 83 to 96 s |

The least work is to read the compared columns of the row groups that may match, once, and to write a few bytes for each deleted row.

## Decision

**Marking a file is a compaction that keeps the file.** At version S, compaction finds the rows that are not live, stores their positions, and gives the file a new entry with the last sequence of S.
The file with its vector equals the output that a rewrite would have written. So the existing rules decide everything else: which deletes still affect it, when they retire,
that a paused rewrite of the old entry is refused, and when dead keys need an equality delete. The scan already had rows that are deleted and replace nothing, for `LATEST BY`.

| Option | Verdict |
|---|---|
| Keep the entry's sequence, and add an "applied up to" field | Every test of whether a delete affects a file, and the index summaries, would need a second sequence. |
| Update the entry in place, under the same id | A merge that started before the delete would still commit, and bring the rows back. The new id is what refuses it. |
| Retire a delete without touching files in which it matches nothing | Saves metadata, but a pass over 50,000 files could not resume, and scans would gain nothing until it ends. |
| Vectors inside the entries | 2,200 vehicles are about 16,000 positions in each file, and an index leaf has dozens of entries. |
| Vectors in the attempt's pack | That pack can hold rows, which a vector would keep from erasure. Each step writes a pack of its own. |
| A stored set of deletes with their own sequences | Not built. The cost of many deletes was one pass over the rows for each, so the scan merges the predicates on the same columns into one filter, for each file. Each delete stays an entry. |

A higher sequence makes a marked file newer than its neighbors, and scans of a keyed table would compare their keys with it. The entry therefore also keeps the
*write sequence* of its rows. A row that compaction keeps was live ever since it was written, so it cannot replace a row that was live after that. This applies to all outputs of compaction.

### When

- **A file waits after its last change,** one second for each 16 MiB of files with pending deletes. The first design made the *delete* wait instead. That leaves a single delete on cold history pending for minutes, although only repeated passes need a limit.
  From 512 unresolved deletes, nothing waits.
- **Marking, merging and erasing take turns** at being first. On a large table each can stay due for hours, so any fixed order starves one.
- **A vector has the time of its oldest delete.** The erasure delay is as before, but counts all files of the table that have vectors. With the files of each delete, as before,
  a stream of small overwrites would have each file rewritten every 20 minutes.
- **Appends and deletes have separate limits.** A delete is refused at 4,096 pending ones, and no append is.

### Materialized views

A pending predicate, restricted to the view's grouped columns, selects the groups that it may touch. A statement takes those from the rows, and all others from the partial aggregates;
it ignores deletes that its own filter excludes. Marking does the same to write the new partial aggregates.
A delete without a grouped column, such as `vehicle_id = 7` alone, may touch any group, and no reader can know more without reading that column. Such a file is read as rows until it is marked.

### Iceberg

An export writes one position delete file for each data file with deleted rows, whether a vector or a pending change deletes them. One delete file for many data files would make every reader task open it.
Exports no longer copy files for a delete, so the mechanism by which they expedited deletes is gone.

## Results

One run each, with one node on 4 cores, the store profile `s3`, and a load average of 60 to 120 on the machine. Trust the bytes more than the latencies.

| Load | Before | Now |
|---|---|---|
| 2,200 deletes: appends refused; rewritten | 202 s; 2,311 MB | None; 0 MB |
| The same: commit p99, against 123 ms without deletes | | 115 ms |
| 20 overwrites a second: passed; written by all compaction, for each | 10; 1.6 MB | 19.9; 0.04 MB |
| The same: live commits a minute; their p99 | 12; up to 17 s | 120; 119 to 200 ms |
| The view after one delete | Unused for 83 to 96 s | Used at once |

## What failed

- **A stale memo gave a view wrong totals,** before the writer was released. Compaction aggregates a file in a view without entries, under entry id 0. On a keyed table that scan stored a memo of the deleted rows,
  which the next aggregation of the same file, with a newer vector, took for current. `DeletionVectorModelTest` found it with its first seed. Such a view now stores no memo.
- The first filter of irrelevant deletes also dropped those on whole groups. Their effect is cached for all statements, so one tenant's statement would have hidden a delete from another's. They now always apply.
- With 8 KiB files, seven histories of the differential test produced one vector: their tables have a few dozen rows, and a delete mostly empties a file. With 256 KiB files, histories with a large table produced 15, 0 and 0, so `--vectors` appends deletes and waits for their vectors.

## Tests

`DeletionVectorModelTest` (unkeyed, keyed and `LATEST BY` tables, with views, a policy, added columns, transactions, clones, restores, diffs, old versions, both executors and steps from old snapshots), `RandomScanTest`, the simulation and
the differential test all assert that they produced vectors; `chaos` prints their number. `DeletionVectorTest` checks that an erased value has left the store by its deadline.

A planted bug, which kept the first vector of a segment cached for all later entries, failed 7 of 7 histories of `RandomScanTest`, 3 of 3 of the model test, and the differential test.
The simulation has its own, which deletes the pack of a live vector. `chaos` ran twice, with files of 64 and 32 KiB and its nine processes on 4 busy cores. Neither run had a violation, but most commits were refused or timed out even between faults, and they counted one vector and none. So they show nothing about vectors. [Later runs](large-commit-history.md) had 53 and 135 vectors, and no violation.
It has not run with a planted bug, and its default file size gives it few vectors or none.
