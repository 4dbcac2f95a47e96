# Reverting a commit

## Problem

Undoing one duplicated batch of 1,000 rows took seven statements and 37 s on 4 million rows. A restore would also have removed all later commits.

## Decision

**Compute the commit's effect from the two versions around it, and write the inverse as ordinary rows and deletes.** The comparison is restricted to the bounds of the commit's entries; for appends it reads only their files.
A table without a key deletes by value, which removes all equal rows, so the revert writes the other copies again.
The same batch now takes one statement and 146 to 214 ms, in six runs of [`measure_branches.py`](branches.md#measurements).

| Option | Verdict |
|---|---|
| Remove the commit's entries | Compaction has merged them within seconds. |
| Store a version with each row | It would find added rows, but not removed ones, and all writes would pay for it. |
| Check conflicts by value, as a publication does | A later upsert that confirms the same value would be undone silently. The history after a retained version exists, so the check reads that. |
| Search the log for an earlier revert | Two concurrent reverts of a delete would both restore its rows. The root manifest lists the reverted versions instead, until they expire. |

## What counts as the same rows

- A later condition that matches a *removed* row conflicts, although it changed nothing. Otherwise a revert could undo an erasure, or add an old day to the one that has overwritten it. An expiry is exempt, since the row just expires again.
- The first rule refused the second revert of a batch that was sent three times, because the first revert had deleted equal rows. It also refused the revert of a late row that a publication had kept.
  Both commits only write such rows again, so their deletes are exempt. An exemption for every commit without a net effect was rejected: reverting an append would then remove the rows of a later, equal overwrite.
