# The missed latency targets

[The benchmarks](single-machine-runs.md) miss several latency targets. This entry has the profile of each, the attempts, and a design that could
reach it. Unless stated, a run has one node, one catalog member, the store and the generator on four cores of a machine with a load average of
20 to 85. Its medians are usable, but its p99s mostly show that load. Stage times come from temporary timers. No answer was wrong.

## Heavy commits

The target is 110 / 250 ms. A commit of 10,000 rows is 1.9 MB of JSON and a data pack of 290 KiB. Medians in ms, from
`--heavy --scale 0.1 --load 0.6 --query-rate 20`:

| Stage | 1,000 rows, at `--scale 0.15` | 10,000 rows |
|---|--:|--:|
| The generator encodes JSON, which counts as latency | 2 | 15-18 |
| Receive and parse | 1.5 | 17-24 |
| Fingerprint | 0.7 | 5-7 |
| Open the intent | 3 | 3-4 |
| Convert and encode Parquet | 3 | 15-22 |
| Submit: PUTs and the swap | 68-71 | 97-101 |

In a JFR profile, parsing had 15% of the node's Java samples, the fingerprint 8%, conversion and encoding 16%, and compaction 18%. No method
exceeded 7%. The submit is slower because most packs exceed the 256 KiB limit for [attachment](commit-latency.md), so the commit waits for two PUTs
in sequence.

**Parallel column encoding from 2,048 rows** instead of 16,384 took that stage from 16 to 14 ms and left the commit p50 at 147 ms, in one pair of runs.
It was not adopted.

**Attaching packs of up to 1 MiB** (`25b581c`) took the submit to 66-75 ms in quiet intervals. One earlier run with it had a commit p50 of 1 s, which
was put down to the machine. Then both limits alternated at 1x, with two nodes on a dedicated 32-core machine:

| Seed | 256 KiB: commit p50 / p99 | Query p99 | 1 MiB: commit p50 / p99 | Query p99 | Failed requests |
|---|--:|--:|--:|--:|--:|
| 1 | 491 / 1,420 | 1,232 | 2,800 / 10,068 | 1,213 | 7 |
| 2 | 188 / 402 | 83 | 168 / 398 | 94 | 0 |
| 3 | 292 / 940 | 495 | 7,766 / 12,943 | 3,731 | 78 |

No request failed with 256 KiB. The larger limit gains 20 ms while cores are free, and collapses when the host takes some away, as it did with
seeds 1 and 3. The likely cause is that the sequencer's node then receives, stores and pushes the data of all writers; that was not profiled. The
guess that the limit of 40 open intents would protect it was wrong. **The limit is 256 KiB again.**

**What would reach the target.** Rows in JSON cost about 60 ms of CPU in sequence, and one PUT with the swap takes 66 ms, so no limit gets below 110 ms.
It takes both columnar input, which needs no parsing or conversion per value, and attachment that is limited by bytes per second on a dedicated sequencer.

## The commit p99 ratio, and the commit p50 on `s3-slow`

A ratio of 10 needs a p99 of 120 ms, which is the p99 of one PUT. On `s3-slow`, the submit takes 114 ms of a node's 127 ms at the median: a commit waits for the slower of
its two PUTs, and for those of earlier batches. [Commit latency](commit-latency.md) has the roofline and the earlier attempts. The new attempt sends
**every request twice at once**, instead of hedging at p90. One pair of runs per profile, at 15 commits/s:

| Profile | Variant | Submit p50 / p90, last 20 s | Commit p50 / p99 | PUTs per commit |
|---|---|--:|--:|--:|
| `s3` | Hedge at p90 | 71 / 117 | 97 / 241 | 2.4 |
| `s3` | Two copies | 57 / 86 | 84 / 1,025 | 4.4 |
| `s3-slow` | Hedge at p90 | 114 / 180 | 150 / 538 | 2.4 |
| `s3-slow` | Two copies | 74 / 111 | 104 / 197 | 4.5 |

The p99 of 1,025 ms is a stall that delayed queries too. Two copies meet the `s3-slow` target, but break the target of 3 PUTs per commit and nearly double
the request cost, so they were not adopted. They also rely on the model's independent latencies, which S3 may not have.

**What would reach the targets.** One object for a batch's data and metadata, sent twice, has the PUT count of today and waits for the faster of two PUTs.
Data would then share the lifetime of metadata until compaction. The alternative is a store with single-digit latency for packs.

## The query p99 ratio

A ratio of 5 needs 58 ms. After the restart, 3.5 to 4.2% of Lockstep's queries fetch data from the store. Those have a median of 52 to 55 ms, so they set
the p99 of 70 ms; the hottest dataset has 25 ms. The peer's misses cannot end, since every commit creates files that it has not seen. Lockstep's do. Two
nodes at `--scale 0.25 --load 0.15 --restart-nodes`, one run:

| Seconds after the restart | 0-30 | 30-60 | 60-90 | 90-120 | 120-150 | 150-180 |
|---|--:|--:|--:|--:|--:|--:|
| Queries that missed the cache | 42% | 2.4% | 0 | 0 | 0 | 0 |
| Query p99, ms | 1,958 | 214 | 59 | 44 | 39 | 40 |

The comparison measures seconds 30 to 60. A longer warm-up for both systems would probably meet the target, but it was not run at full size.
[Standbys](warm-up.md) fill a node's caches only if other nodes keep running, and [earlier hedges](request-hedging.md) take 8 ms off a GET's p99.

**What would reach the target.** A node that becomes a dataset's owner could fetch the small files of all its tables in the background, instead of each at its first query.

## Commits through a restarted node

At the reference load on three nodes, the commit rate falls to a third for about 10 s once a restarted node is ready. The builds before and after
the change to [leases](failover.md#whose-life-a-lease-measures) both do that. In thread dumps of that node, 80 to 190 commits wait for metadata: the
version index, the root manifest, the dataset and then the tables, with all 256 permits for range reads in use at times. Its `SchemaCache` is empty, so every
commit resolves its tables at its own base version. A writer has one commit in flight and picks a node at random, so soon most of them wait there.

**The change.** A node now fills its `SchemaCache` from the latest version before it reports ready. `SchemaLoadTest` shows that its first commit
then reads no metadata. This benchmark was not repeated.

## One core

With every duty, the node uses 0.84 to 0.90 of its core at 33 queries/s and 5 commits/s, so its p99 is queueing. Thread CPU time over 35 s, in its third minute:

| JIT compilers | Virtual threads | DuckDB statements | Compaction | Collector | Other |
|--:|--:|--:|--:|--:|--:|
| 34% | 28% | 19% | 6% | 3% | 10% |

| Attempt | Query p50 / p99, ms | Busy share of the core |
|---|--:|--:|
| None, run before and after the next row | 36 / 241, 45 / 309 | 0.84, 0.90 |
| C1 only (`-XX:TieredStopAtLevel=1`, in every process) | 43 / 299 | 0.81 |
| Only the `query` duty, at 25 queries/s, three runs | 32 / 131, 27 / 92, 26 / 75 | 0.53, 0.50, 0.47 |

C1 gains nothing. Moving the other duties away is the one change that helps, and the latency keeps falling for minutes as the compilers finish.
[Overload](overload.md) has the attempts with other collectors.

**What would reach the target.** Nodes with only the `query` duty, and code that is compiled before the start, for which the JDK's AOT cache is the untried candidate.
