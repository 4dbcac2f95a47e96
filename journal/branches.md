# Branches

## Problem

Vehicles upload late, so no time range is closed. An `UPDATE` of 2 million rows beside one late row every 0.2 s ran again for 40 to 57 s. Staging it in a clone either conflicted every time or,
with a swap, removed 35 to 46 acknowledged rows. Work that outlasted the retention period had no conflict check at all.

## What a branch is

**A base version and a list of change sets, below the root manifest.** A read applies the change sets to the base in memory, which is how a transaction already reads its own writes.

| Option | Verdict |
|---|---|
| Real tables with their own versions | Memos of deleted rows, resident tables, shards and cached aggregates are keyed by table id and version. A clone had already [shared them by mistake](bugs/clone-shares-deleted-rows.md). Every cache would need a branch in its key. |
| Clones with new table ids, and a swap | Views bind by name, each clone needs adoption, and a swap loses concurrent rows. |
| An open intent | Recovery publishes or discards an intent within 30 s. |
| A child of `Head` | A query that is running when its branch is dropped would have no version that keeps the files. |
| **Change sets below the root manifest** | Built. A provisional snapshot is already kept out of every shared cache. The ledger counts the files like any others, so leases, cleanup, backups and both restores needed only the base added to their sets of versions. |

The price is that a branch is not compacted, runs on one node, and is rebuilt after each commit, so it is limited to 10,000 entries.
The base is the version that creates the branch. Any rotation of the retention record therefore either sees the branch, or keeps that version as a recent one.

## The conflict check

| Option | Verdict |
|---|---|
| The ordinary check, over the commits since the base | It needs 24 hours of history: 8.6 million versions, and all files that compaction has replaced meanwhile. |
| Advance the base as commits arrive | A statement in the fifth hour reads the base, so it would need the first five hours again. |
| **Compare the rows of two versions by value, under the branch's conditions** | Built. It needs only the base. `ChangeScan` skips the files that both have, and compaction cancels out. |

A comparison can read all matching rows twice, if compaction has rewritten them. So maintenance stores its result in the branch every 2 s, and the next check starts there.
If all overlapping commits since are appends, it reads only their files. A removed row sends it back to the base, because only that tells whether the row was new.
A change that is undone again is no conflict, which is sound, since the branch then depends on equal values.

## Keeping new rows

The branch's `DELETE` takes effect at the publication, where it would also remove the late rows.

| Option | Verdict |
|---|---|
| Give the delete the sequence of the base | Compaction has merged late rows with older ones, under a later sequence. |
| Store a version with each row | Every writer, merge and scan would pay for it, and resident tables apply deletes without sequences. |
| Delete by value | It doubles the branch's writes, and still removes a late row that equals an old one, as a repeated upload does. |
| **Write the late rows again after the delete** | Built. The check has just computed them. Followers, views and conflict checks see an ordinary commit. |

The branch's own files are never copied. The copies of late rows are staged by the background check, and merged like a binary counter.
A branch that deletes a whole table thus stores that table's ingest twice while it lives.

Late rows between the check and the commit are caught by the branch's read set, which the publication submits like any statement. It then executes again, and after two rounds the sequencer defers the table's writers for it.
The exact conflict check would only repeat what the next execution does, so a publication uses the metadata screen alone.

## One read set

Read sets dropped the SQL of a condition when they were encoded, and pending results carried it in a commit message. It now has a field, so a branch's reads are as exact after a day as in memory.
`Workspace.getSnapshot()` now records each definition that is looked up. The callers that record something narrower say so by calling `getUnobservedSnapshot()`.

## Measurements

`clients/python/benchmarks/measure_branches.py` updates 2 million of 4 million rows on a branch, and checks the late rows and the total afterwards. Each writer commits one late row every 0.2 s.
Three one-node clusters with the `s3` store profile shared an otherwise idle machine of 32 cores. Milliseconds for `PUBLISH BRANCH … KEEP NEW ROWS`, as median and range of three runs:

| Case | 1 writer | 40 writers | 1 writer, primary key |
|---|---|---|---|
| 4 s after the update | 159 (92 to 208) | 429 (401 to 447) | 213 (197 to 378) |
| At once | 141 (81 to 166) | 527 (399 to 562) | 481 (454 to 511) |
| 4 s after a `CLUSTER BY`, which merges late rows with older ones | 85 (60 to 102) | 350 (283 to 405) | Not finished within the run's timeout |

No late row was lost. With 40 writers, the slowest commit during a publication took 0.85 to 1.99 times the p99 from before the branch, which was 91 to 131 ms.

**A publication that follows a rewrite closely pays for the comparison**, because no stored check covers the rewrite yet. A keyed table of 2 million rows, on two cores of a busy machine,
took 11.5 s to publish 4 s after its `CLUSTER BY`, and 0.52 and 0.63 s after 30 s. The slowest other commit during the 11.5 s took 276 ms.
Compaction could record that a rewrite preserves rows, so that a check skips it while the history is retained. That is not built.

## Tests

`BranchModelTest` compares random histories with a three-way merge of multisets, on unkeyed, keyed and `LATEST BY` tables with a view, deletion vectors, checks, reverts and expiry. All 30 histories of `-Dbranches.seedCount=10` equal the model.
`BranchStorageTest` covers cleanup, `verify`, a backup and a catalog restore. `chaos` corrects rows beside late appends in every run.
One run with `--faults every-role-kill,catalog-restore,two-node-kill` had no violation in 329 checks of branches.
