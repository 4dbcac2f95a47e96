# From three quarters of the real data rate to all of it

## Problem

`telemetry` [held at 0.75x](volume-collapse.md#final-runs) on 32 cores. At 1x requests failed, single commits stalled for 90 s, and the nodes used 22 cores.

Runs are on a new virtual machine with 32 AMD EPYC cores, with two nodes, the `s3` profile, 60 million rows of history and 20 s preloaded. Pairs are p50 / p99 in ms. No answer was wrong.

**Such a machine must have its memory touched first.** In the first run the host took 9.7 of the 32 cores, to back pages on their first use, and the median commit took 32 s. Later runs wrote to 100 GB before they started.

## The stages of a commit

Nothing showed where a commit waited, so requests now [time their stages](../docs/operations/monitoring.md). The first run with those timers found [the stalls](bugs/erasure-stalls-commits.md).

| Stage, p50 / p99 | 0.08x on one node with spare cores | 1x at `32dfeac3` |
|---|--:|--:|
| Receive 4 MB | 1 / 7 | 6 / 110 |
| Fingerprint | 3 / 17 | 6 / 35 |
| Open the intent | 1 / 7 | 61 / 362 |
| Encode about 20 tables | 12 / 55 | 25 / 107 |
| Wait for uploads | 40 / 116 | 67 / 321 |
| Check conflicts | 0 / 25 | 0 / 915 |
| Publish | 50 / 113 | 287 / 1,647 |
| **All** | **113 / 274** | 524 / 3,461 |

The left column is after the changes below. Its limit is two PUTs in sequence, the file and the metadata, which take 60 ms at the median. The other tables are now encoded during the first PUT; that was not measured alone.
Opening an intent is one message and one catalog write, so its 61 ms at 1x are waits for a core.

## Following the bottleneck

One run per row, with 50 to 70 s measured. Rows include all other work up to their commit.

| State | Disk cache | Panels | `query` p99 | Commit | Failures | GETs/s; MB/s fetched by scans |
|---|--:|--:|--:|--:|--:|--:|
| `32dfeac3` | 512 MiB | 44 / 500 | 576 | 590 / 31,965 | 51 | 1,447; not recorded |
| [Conflict hints](conflict-hints.md), [direct GETs](direct-puts.md#ranged-gets-and-large-puts), and tiers | 512 MiB | 1,505 / timeout | Timeout | 1,608 / 29,900 | 6,736 | 3,039; 500 |
| Fewer files decoded beside resident rows | 2 GiB | 14 / 198 | 223 | 349 / 1,520 | 0 | 1,063; 130 |

*Wrong guess: that removing the stalls would help the rest.* The second row is worse than the first. The tiers had added work, and the writers that no longer stalled offered their full load.

Its slowest queries were a tenant's raw rows, with 13.5 MB fetched each. There were four causes:

- **Page indexes were used only in a table larger than the whole memory cache.** Each of 60 tables fitted by itself, so lookups fetched and decoded whole row groups. The rule now compares a table with the unused memory.
- **The resident table lacked one column of those lookups,** because only scans above its floor chose the columns. They read all recent files instead. Frequent lookups of older rows now add up to three columns.
- **Late rows make every uncompacted commit match every range of times.** Lookups now take those commits from resident rows, as views already did.
- **Each replica decoded every new file for these reads,** once as a commit and once sealed. Resident tables now skip files of 8,192 rows or more, and fetch only their footers and partial aggregates.

At 0.08x, on a busy machine, the four together took the median of those queries from 47 to 8 ms. They were not measured apart.

Three smaller changes have no measurement of their own:

- A full disk cache takes a range that its scan holds in memory only at the second fetch. Writing and deleting such files had taken 6.5% of the CPU time.
- A table that is not resident stops being prepared after 50,000 rows and 10 s without a scan. One spot check had made a node fetch all its commits for five minutes, and following caused 36% of the scans' GETs.
- The threads that rewrite files ask the kernel for long time slices, so that a woken request preempts them. Both runs of the comparison were saturated, and told nothing.

## What did not help

| Trial | Result |
|---|---|
| Rewrites at nice 10 | Saturated like its control, with a larger backlog: 61,000 entries against 43,000 |
| A memory cache of 2.5 GiB instead of 5.3, with objects promoted after four collections instead of one | Collapse: scans fetched 440 MB/s. The collector took 4.1 cores instead of 3.4 |
| 14 spare carrier threads instead of 2 | No better in two runs: the steady intervals had a commit p99 of 343 to 1,583, against 399 to 414 |
| One thread for ZGC's old generation | The same 0.5 cores |

## The heap

With 16 GiB, a node had 6.7 GB live, allocated 4.6 GB a second, and collected its old generation without a pause, with allocation stalls. Three runs of three then saturated; the host took 2 to 3 cores in two of them.
`cluster up` now gives its nodes together the 3/8 of the memory that a single node takes, and up to 24 GiB each. Collection fell from 3.4 cores to 1.4 to 1.8, and scans fetched 45 MB/s instead of 150, because the memory cache grows with the heap.
Seal steps began to upload outside their memory reservation at the same time, so the gain is not from the heap alone.

## Forty seal steps at once

Five runs of five then stalled about 45 s after the load began, for 15 s, with a commit p99 of 3 to 6 s. *Wrong guesses: an erasure, the JVM's periodic `malloc_trim`, and the disk's discards.*
Samples every 4 s showed seal steps rising from 1.25 to 6.75 a second, and the disk from 220 to 520 MB/s. Most datasets have one or two writers, so their tables filled a run in the same seconds.

*Tried and reverted (`a80ff573e`):* a run that spans 1,000 versions ended between half of the seal weight and all of it, by the hash of its first entry. No 10 s then had more than 3.7 steps a second.
But both runs saturated from their cold start on, with 2 and 49 failures, commit medians of 4.7 and 10.4 s, and 1.2 cores for tiers instead of 0.6.
Their preload was a quarter slower and the host took more CPU time, and other changes had landed, so the cause is not isolated. **The stall remains.**
Limiting the concurrent steps was not built, because a run that waits reaches its maximum age and goes to the minor rounds.

## Where the time goes

Cores of 32 over 50 s, with heaps of 24 GiB, in the better of three runs. The limit for the rows alone is [0.48 µs each](row-cost.md#the-limit), or 1.7 cores.

| Work | `32dfeac3` | Now |
|---|--:|--:|
| Nodes: virtual threads, which run queries, commits and replicas | 12.9 | 9.6 |
| Nodes: seal steps; minor rounds; major steps; tiers | 1.6; 1.2; 0.4; none | 1.7; 1.3; 0.6; 0.6 |
| Nodes: garbage collection | 3.1 | 1.4 |
| Nodes: all, with the kernel's share in parentheses | 21.2 (2.1) | 17.3 (1.8) |
| Store; catalog; generator | 3.0; 0.6; 3.2 | 2.3; 0.7; 3.1 |
| Idle; waiting for the disk | 3.1; 0.2 | 7.2; 0.9 |
| GETs/s | 1,447 | 406 |

What stands in the way:

1. **The margin is about a fifth of the machine, and saturation sustains itself.** Late seals leave more files for each query, and a commit waits for a core at each step. Two runs never worked off their cold start.
2. **The last minutes of a whole dataset read every resident row.** That took 7.5% of the nodes' CPU time with windows a third full, and grows with them.
3. **Both nodes follow every dataset,** so each row is applied twice and the history is cached twice.
4. **The store shares one disk with the catalog and the caches,** which was up to 85% busy.
5. At saturation, an erasure's conflict check still took up to 48 s. Its first three rounds have no time limit.
6. In 30 minutes at 0.05x, the query p99 doubled, as the stored data grew to 18 times the disk caches and GETs rose from 53 to 106 a second.
7. `fleet` with 30,000 rows still slows down about 105 s after its load starts, without a burst of seal steps. The cause is unknown.
