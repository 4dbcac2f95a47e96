# Deletes beside writers whose tenants interleave

## Problem

`telemetry` hashes tenants to writers, so the bounds of every file cover every tenant. Each second, a writer erases a vehicle from all tables of its dataset, or replaces an hour of it, with a numeric base.
The sequencer could decide none of these commits, nor any upsert that was concurrent with one. [Single commits took 110 s](bugs/erasure-stalls-commits.md), and their reservations delayed the rest.

Three questions were undecided:

1. Did a later commit add a row of this tenant?
2. Did a later upsert replace one of the tenant's rows? The key is a hashed session id, so the new row does not show whose row it replaced.
3. For an upsert: did a later delete remove one of its keys?

## Options

| Option | Verdict |
|---|---|
| Send deletes without a base | Right for many users, but it changes the workload instead of the engine |
| A faster exact check | A busy dataset has a new commit every 50 ms, so a round never ends before the next is due. It converges only through reservations, which stall the other writers. It does not help with question 3, which each of 40 writers asks |
| A filter of tenants in each file's stored entry | About 20 KB more metadata for each commit, for as long as the file lives, and a change of the format. It answers only question 1 |
| **Hashes beside the request, kept in the sequencer's write log** | Built |

A writer sends the hashes of one column of each write, if a file has at most 2,048 values in it: the first clustering column, the lookup column, or the first column. That answers question 1.

When its predicates on a keyed table are undecided, the writer scans its validated version once, and sends the hashes of the matching keys. The first commit that conflicts must add a matching row or write one of those keys,
so the set stays valid for all later versions, and nothing is left to chase. The same set is what the delete removes, so it answers question 3 for every other writer.

A table above 16 million rows gets one exact check first, because with ascending keys that check reads only the newest files.
The hashes are not stored. After a failover, or with a base older than the log, the exact check runs as before, now for eight tables at a time.

## What remains

- Key hashes have 32 bits. Two upserts of 1,440 keys collide once in 2,000 comparisons, and each collision costs an exact check of one file.
- An erasure still scans one column of each keyed table, since no index leads from a tenant to its hashed keys.
