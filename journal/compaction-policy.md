# Compaction policy

**Problem.** Tables gain 2,200 small files and tombstones a second. Each file adds about 0.25 ms to a scan.
Maintenance must fit in one PUT per commit, and must never make a user's commit fail.

**Which files to merge.** A simulation of one table that gains 60 KB per round, for 43,200 rounds; a file of
32 MiB is final.

| Policy | Bytes written per byte ingested | Small files, mean / max |
|---|---|---|
| Merge everything | 274 | 1.0 / 1 |
| Tiers of 10 equal files | 4.0 | 13.5 / 27 |
| Tiers of 4 | 6.0 | 7.5 / 15 |
| **Take the next older file while it is no larger than the run** | 6.0 | 5.0 / 10 |
| The same, up to 4 times the run | 9.9 | 2.9 / 5 |

The chosen rule beats tiers of 4 on files at the same cost, because one rewrite absorbs several levels. It
merges only neighbors in time, so time filters keep pruning, and it needs no level in the metadata.

**Deletes.** Applying each at once rewrites a large file per tombstone, and waiting for the size rule leaves
thousands pending on a rollup table. Each pending delete justifies 256 KiB of rewriting, so a 32 MiB file
waits for 128. An age limit covers the rare delete, and makes it physical.

**Staying correct under writes.**

- *Rejected: outputs keep their inputs' sequence, or a sequence column.* Tombstones would then never retire
  independently of the files, and every read would pay for the column.
- *Chosen:* the output holds the rows that are live at version S and gets the last sequence of S. Later deletes
  and upserts apply to it unchanged, so the sequencer checks only that the inputs still exist.
- *The trap.* On a keyed table, dropping a row that a predicate on another column deleted uncovers the key's
  older row in a file outside the merge. The rewrite therefore emits an equality delete for dead keys. Listing
  every key that it dropped would be wrong as well: that deletes the newer live row of a replaced key.

**PUTs.** One object per table per round would cost about 150 PUT/s. One pack per dataset per round costs a
few. The price is that one surviving file keeps its pack alive, so a file that stays in a pack for five minutes
moves to its own object.

**Long rounds.** A dataset has one round at a time, and a round did everything that was due. In a 100-minute soak, deleted
customers made every large file of the hottest dataset due at once. Its new files waited for up to 50 s, and the spikes in
files per query grew with the tables. The stress test below has one dataset with 30 million rows of history, on five shared
cores. Each row is one run; the last ran later, on a less loaded machine.

```sh
lockstep cluster up --dir D --nodes 1 --catalog-nodes 1 --store-profile s3 --node-option retention=8m
lockstep bench --dir D --datasets 1 --tables 40 --writers 10 --query-rate 10 --rows-per-commit 300 \
  --history-rows 30000000 --delete-fraction 0.02 --warm-up 20s --duration 200s --sample-interval 5s --long-query 0s
```

| Policy | Peak backlog | Files per query, mean / peak | Write amplification |
|---|--:|--:|--:|
| Everything that is due, up to 256 MiB per table | 3,255 | 7.0 / 22 | 34 |
| One table's large plan per round | 3,345 | 7.3 / 25 | 35 |
| **Also one large file per plan** | 806 | 8.8 / 11 | 47 |

The first change alone did nothing here, because one table held the history. The last policy bounds the wait at the cost of
more rewriting: with this many deletes, shorter rounds apply fewer of them at a time. Running large rewrites beside the
rounds would remove the wait, but needs plans that exclude files in use.

In the repeated soak, outside a node failure, the backlog peaked at 14,200 against a mean of 9,400, and files per query at 7.3 against 4.8.
Write amplification was 3.8. Running rewrites beside the rounds was therefore not built then;
[larger data changed that](compaction-convergence.md).

Measured write amplification, files per query and backlog are in [the cluster benchmarks](cluster-runs.md).
