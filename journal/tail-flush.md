# Flushing a table's tail

## Problem

The *tail* of a table is its entries that await their first compaction. At the reference load, the maintenance duty took 8.9 ms per commit, more than any other:

| Work | ms |
|---|--:|
| Scanning the inputs of merges | 1.4 |
| Sorting and encoding | 1.1 |
| Checking every 5 s whether a large step is due, and planning major steps that had nothing to do | 2.1 |
| Planning minor merges | 0.3 |
| The feed and RPC | 0.9 |
| Collector; compiler | 1.3; 0.5 |

The general scan compares each file with each newer change, so its cost per entry grows with the tail. The checks listed all entries of every changed table about a dozen times.

## Design

**`TailScan`** decodes all inputs into one segment, in the order of their sequences. One key index finds the replaced rows. Each predicate then makes one pass over the older blocks that still have a live row,
which are few, because an overwrite removes most rows of the previous one. It reuses the scan's filters and key index, and declines anything else: equality deletes, `LATEST BY`, deletion vectors, imports,
large or retyped predicates, and newer keys outside the merge. `RandomScanTest` compares it with the general scan of the same files.

**`SmallTables`** recognizes a table whose files together weigh less than one large file. Only the full round, once a minute, runs the planners of large steps on it.
The weight of a group of entries is remembered, so a check reads only the few recent ones. Totals in the manifest would save those too, but need a new field that every commit updates.

## Options

Longer tails move the cost to readers. [small-commits](small-commits.md) has the setup. Rows of one host ran at the same time.

| Host | Merge after | Maintenance, ms | A replica, ms | Files per query | Written, KB |
|---|---|--:|--:|--:|--:|
| Busy | 32 entries or 60 s, before this design | 8.91 | 10.9 | 4.2 | 127 |
| Busy | **32 or 60 s** | 6.34 | 10.9 | | 118 |
| Busy | 60 or 120 s | 5.52 | 11.4 | | 102 |
| Busy | 160 or 180 s | 5.80 | 12.4 | 8.6 | 90 |
| Quiet | **32 or 60 s** | 4.48 | 7.42 | 4.2 | 121 |
| Quiet | 60 or 120 s | 4.13 | 7.65 | 5.2 | 106 |

Two replicas already lose what the compactor gains, and a cold reader opens more files. So the triggers are unchanged.

## Not built

**A flush that reads no older file.** It would unite the tail's predicates into one pending delete. Every scan of an older file would then test that union, and the merged delete needs a proof that no file outside the merge
has a sequence between its parts. The older files that a minor round reads are the small outputs of the previous rounds.
