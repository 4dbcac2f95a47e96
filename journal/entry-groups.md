# Keeping short-lived entries out of the file index

## Problem

A commit at the reference load wrote 28 KiB of metadata for 6.6 KB of entries; the target is 20 KiB. The editor was also the
sequencer's largest cost. A manifest held up to 16 entries by reference, and then copied them into the file index, with a summary of their
bounds. Compaction removed nearly all of them seconds later.

## Method

`CommitReplay` applies the commits and compactions of a recorded warehouse again, in the same packs, and feeds them to a follower.
The recording was `lockstep bench --scale 0.5 --query-rate 1 --warm-up 90s --ramp --duration 60s` on 781fbe73: 28.8 KiB and 0.92 packs per commit.
It has no checkpoint. The replay omits outcomes and the conflict index, which were the other 6.0 KB.

**Wrong guess: the file index is most of the cost.** Synthetic commits at 5,000 a second had put it at 9.6 of 25 KB. In the recording it was 15% of the bytes,
and 17% of the editor's CPU time. No change to it alone could reach the target.

## Options

Bytes per commit. Entries (6,600), key hashes (770) and roots (360) are the same in every row.

| Layout | Manifests | Groups | File index | All replayed nodes |
|---|--:|--:|--:|--:|
| Before: 16 recent entries | 4,720 | | 4,530 | 23,480 |
| 8 recent entries | 3,640 | | 8,710 | 26,580 |
| 32 | 5,970 | | 1,290 | 21,490 |
| 64 | 6,640 | | 180 | 21,040 |
| 128 | 6,760 | | 0 | 20,990 |
| Up to 8 groups of 16 | 4,170 | 340 | 10 | 18,730 |
| Up to 16 groups of 8 | 3,230 | 480 | 10 | 17,930 |
| **Up to 6 groups of 6, 8, … 16** | 3,260 | 450 | 30 | 17,970, computed |

A longer list of recent entries needs no new format, but each manifest repeats it, and each follower walks it at every commit.
A group is a node that only references entries. The rows with groups also count a commit's added entries instead of referencing them twice, an estimated 400 bytes.

Not built:

- **A chain of delta manifests.** A cold read needs one sequential GET per link, and a strong reference to an old manifest keeps its index and schema alive.
- **A job that rewrites the index in the background.** It would index entries that are about to be removed. Compaction already is that job.
- **Moving full groups into the index.** A user's commit would read up to 66 entries that the cache may have evicted, just when compaction is late.
  Instead, later entries go to the index 16 at a time, as before, and the groups wait for compaction.
- **Bounds in groups.** Computing them was most of the index's CPU time. Scans test the entries themselves.

## Each change's gain

| Change, cumulative | Replayed bytes | Where |
|---|--:|---|
| Before | 23,480 | |
| Groups (745ad863) | 17,970 | |
| 16 datasets per node, not 32 (a79cffc7) | 16,910 | 1,790 to 730. With 600 datasets, the tree has one more level. |
| The ledger and the version index leave full nodes behind (a79cffc7) | 16,190 | 3,090 to 2,390. Nodes of 6 gave 2,270, but much taller trees. |
| References relative to their predecessors (a14b6629) | 15,240 | 690 in manifests and groups |

| Per commit in the replay | Before | After |
|---|--:|--:|
| Allocation of the editor and its cache, KB | 546 | 394 |
| Change feed, bytes | 21,570 | 14,450 |
| The follower's allocation, KB | 368 | 268 |
| The editor's CPU time, µs, in one pair of runs on busy cores | 501 | 346 |
| The follower's, in the same pair | 436 | 357 |

Earlier runs gave the old editor 339 to 364 µs, and the new one 292 to 385, so the gain in CPU time is uncertain.

With real processes, each figure is one run, and all were overloaded. The reference load's commits on eight cores wrote 19.7 KiB each; that includes rarer seals and the larger
batches of an overload, and no checkpoint. `bench commits --writers 4000` completed 1,085 and 1,102 commits in its last two seconds without these changes, and 1,306 and 1,583 with them.
With three kills of the sequencer on four cores, the slowest commit took 8.9 s without them, and 12.8 s with them. Cold groups may be the cause.

## Costs

- A cold reader needs one GET per grouped entry, in one more concurrent round, where a leaf held up to 16. Nine groups (126 entries) were tried first, and
  raised a cold scan of a long backlog from under 40 requests to 162. Six lose almost nothing at the reference load. Tables with a longer backlog still pay for the index.
- The sequencer and the compactor fetch the groups of all tables of a round together, so a cold cache costs them one GET per commit.
- Grouped entries grow with the backlog, so the cache evicts them first, like leaves; see [sequencer-overload](sequencer-overload.md).
- Files with their own objects, and entries above 4 KiB, are never grouped. They reach the index 6 at a time, not 17.
- A scan's view pins its groups, like its recent entries, outside the cache's budget. At first they could be evicted, and a query then counted all files of such a group as read.
- Every pack sets `ENTRY_GROUPS`, so there is one writer of manifests, and no rolling upgrade from earlier builds.

## What remains

Of the editor's time, encoding entries takes 15%, opening tables 16%, compaction's removals 14% and writing manifests 18%. No method dominates.
Of the bytes, the conflict index takes about 5 KB, and the nodes that each pack rewrites about 3 KB. Entries spell out their pack's key, an estimated 1 KB,
and the trees of names hold each name twice, an estimated 0.7 KB.
