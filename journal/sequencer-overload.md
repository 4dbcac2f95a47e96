# The sequencer under overload

## Problem

Past its capacity the sequencer's goodput halved, and the busiest dataset could commit nothing for 20 s. The loop was:

1. Compaction commits waited in the same queue as users' commits, and fell from 120 a second to about 20.
2. Uncompacted entries filled the node cache. So did write summaries, which nothing superseded: 319 of 1,090 MiB in one run.
3. The cache then evicted the manifests of quiet tables. One miss rolled back a whole group, and repeated it serially.
4. A commit that missed twice read the store inside the serial section, where one GET stalls all commits.

## Method

One process held the sequencer and the writers, on six cores of a shared machine, with G1 and a heap of 8 GiB. The store had the latencies of the `s3` profile.
Writers sent `SyntheticDataset` change sets to 600 datasets with Zipf skew (20,400 tables), with numeric bases and compaction commits. Each figure is the range of the 5 s intervals of one run.

| 4,000 commits/s offered for 40 s, after 1,500 were held | Before | After |
|---|--:|--:|
| Commits/s | 486 to 1,454 | 1,472 to 1,783 |
| Commits/s of the busiest dataset | 76 to 206 | 142 to 171 |
| Datasets with a commit in an interval | 450 to 599 | 600 |
| Compactions/s | 13 to 76 | 104 to 136 |
| GETs/s | Up to 1,307 | 0 |
| Serial section per commit, µs | 443 to 1,738 | 370 to 453 |
| Normal p99 after the return to 1,000/s | 15 s | 10 s |

| 700 commits/s for 50 s, with a cache of 300 MB, smaller than the tables' metadata | Before | After |
|---|--:|--:|
| p50 and p99 of the last 20 s, ms | 316 to 610; 849 to 1,474 | 109 to 113; 252 to 280 |
| Packs/s | 16 to 30 | 90 to 92 |

## Changes

The load runs measured the changes together. Each one's own effect is the count in its test.

| Change | Test | Before | After |
|---|---|--:|--:|
| Maintenance has its own queue, and every other turn | Version of a maintenance commit that is sent after 240 queued commits | 243 | Below 60 |
| Written nodes that have children or are small stay resident, in up to 3/4 of the cache | Of 2,000 such nodes, cached after 5,000 index leaves | 0 | 2,000 |
| A commit pins what it loads after a miss, and loads its tables concurrently | GETs in the serial section for ten commits that exceed the cache | 4,329 | 0 |
| A failure in a group costs only its own commit | Other commits applied again | All | None |
| Admission by throughput and dataset | Shares of a model's capacity at 20,000, 2,000 and 100 requests/s | Not modelled | 47%, 47%, all admitted |

**Groups.** Entry ids contain the version, so a group assigns versions before it knows which commits succeed. Keeping only the commits before the first failure
would still repeat half of a group. Instead, the version of a failed commit becomes an empty maintenance version. Users already see such gaps, from compaction.

**Admission.** The old rule refused everything while the oldest commit had waited 1 s. The limit is now the number of outcomes in the last second, and a dataset is admitted
while it holds less than twice the unused part of that limit, as in the dynamic thresholds of network switches. That needs no rate per dataset. The limit applies only once
a commit has waited 1 s, because a burst on an idle sequencer has no throughput to go by. The dataset comes with the request that opens the attempt: a refusal at the submit would waste the upload.
Attempts that name no dataset, such as those of clients that stage their own files, share one quota.

## Real processes

Two sequencer processes, the catalog and the store ran on a 32-core machine at `91955874`, with the same writers in a process of their own. The load rose to 2,000, 3,000 and 5,000 commits/s, for 15 s each.
The cells cover two alternating runs of each collector. In a third pair the host withheld over half of the CPU time, and goodput stayed between 565 and 896.

| | ZGC (the default) | G1 |
|---|--:|--:|
| p99 at 1,000/s, after 5 s at that rate, ms | 222 to 278 | 197 to 200 |
| Commits/s at 2,000 offered | 1,364 to 1,698 | 1,769 to 2,078 |
| At 3,000 | 1,436 to 1,742 | 1,813 to 2,119 |
| At 5,000 | 1,597 to 1,741 | 1,722 to 2,084 |
| Busiest dataset at 5,000 | 116 to 128 | 139 to 155 |
| Cores of the collector | 3.6 to 4.5 | 1.2 to 1.5 |

All 600 datasets committed in every interval at 5,000/s. The limit is the serial section: its thread was 80 to 90% busy while 12 or more cores were idle.
A group has one commit for each dataset and lasts as long as its slowest member.

## Options that lost

- A limit of 600 open intents alone left 1,590 of 2,800 commits/s, on eight cores. It does not stop the cache from filling.
- A cache that never fills held 2,750, which confirmed the cause, but heaps are finite.
- Classifying nodes by their codec would need a standby to decode every node of the feed. The first byte and the length are enough.
