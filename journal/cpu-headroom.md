# What the slowest queries wait for at the full data rate

## Problem

`telemetry` [held 1x](full-rate.md) on 32 cores, but missed every latency target, and its main number had not improved.
These are the p99s in ms of three alternating runs each:

| Commit | `query` | Panels | Whole datasets | Commits | Failures |
|---|--:|--:|--:|--:|--:|
| `32dfeac3` | 263 to 308 | | | | About 20 a run; one run was void |
| `802017d4` | 284 to 530 | 274 to 524 | 1,014 to 1,843 | 1,274 to 2,451 | 0 |

So `query` was worse in two runs of three. The cause of that difference was not isolated.

Runs are on new virtual machines with 32 AMD EPYC threads, with the [manual's commands](../docs/reference/benchmarks.md#the-real-data-rate).
The hosts differ: they withheld from 0 to 11 cores, and the same commit had a `query` p99 of 305 in one run and 2,079 in the run before it.

## Where the slow panels waited

A temporary sampler took the stack of each statement every 25 ms, and timed the start of an empty virtual thread. Shares are of the samples of panels that took over 50 ms, at `802017d4`.

| Waiting for | A run with a p99 of 305 | A saturated run |
|---|--:|--:|
| A carrier thread, in any step | 29% | 38% |
| A slot, or the lock of a resident table whose holder applies a commit | 27% | 29% |
| The store, or the statement's own workers | 32% | 28% |
| Nothing: running | 13% | 5% |
| Start of a virtual thread, p50 / p99 in ms | 0.1 / 119 | 33 / 576 |
| Wake-up of a platform thread, p50 / p99 in ms | 0.1 / 5 | 0.1 / 11 |

*Wrong guess: that the disk cache blocked the carriers.* Its files were created and deleted on virtual threads, and slow intervals had I/O wait.
But the kernel's thread states showed no carrier waiting for the disk once a platform thread did that work, and the runs were as slow. With all data in `tmpfs`, `query` still had a p99 of 747.
The change stays, because it also ended a race in which a rewritten file failed its checksum under a reader.

**The machine was out of CPU time.** It used 27 to 28 of 32 threads, with about 70 runnable, and a runnable carrier got 38% of a core. Slow intervals followed the bursts of merges.
While a new virtual thread waited, commits held 22% of the carriers, whole datasets 17%, and resident tables 9%.

| Trial, one run each | Result |
|---|---|
| The store syncs a large upload every 4 MiB, two at a time; three threads for each kind of merge | Saturated, like its control |
| 32 carriers, and promotion after four collections | Worse: 130 failures. Statements then waited for slots and for resident tables |
| G1 instead of ZGC, with the changes below | Worse: 3.1 cores for the collector instead of 2.1, and intervals with a `query` p99 of 489 to 2,664 against 82 to 753 |
| Profiles of the generator and the store | Flat. A tenth of the generator was text and integers in Arrow, and a sixth of the store MD5 and SHA-256; nothing was changed |

## Changes

The hosts varied more than most changes gain, so each row has the narrower measure that was available. None has alternating runs of its own.

| Change | Evidence before | After |
|---|---|---|
| A merge evicts the columns that it decoded for partial aggregates | 45% of the memory cache at 0.07x | 7 to 10% at 1x |
| Files of late rows are decoded before their commit. They are too sparse for partial aggregates, and below the resident floor | 1.6% of panels fetched one at 1x | Under 0.1% in the quiet run |
| Replaced partial aggregates leave the cache | They stayed until evicted | Not measured |
| `ArrayPool` for pages, dictionaries and the buffers of merges | Seal, major and tier steps allocated 39% of 8.8 GB/s | 14% at 0.07x. The total at 1x fell only to 8.4 GB/s, beside other changes |
| `MergePacer`: two large merges at a time on 32 cores, and one more for each 2 s of waiting | Seal steps wrote up to 210 MB/s in 4 s, at a mean of 80 | Up to 144 to 224. **The bursts remain**, because the limit rises within one |
| `ComputeThreads` sort and encode large commits | Commits held 22% of the carriers during a wait | 15 to 19% at saturation. The stage `execute` takes 45 ms instead of 31, and 170 to 220 at saturation |
| No yield before a version check with more than eight carriers | 23 to 33% of the slow panels' time | None; 8 to 15% now wait for a carrier after the check |
| A sweep of resident rows pauses for waiting commits | 24 to 27% of that time was the table's lock | 20 to 28%, so **no gain was shown**: its holder mostly applies a commit |
| `ViewDemand`, below | | |

*Wrong guess:* that long time slices for the compute threads delayed commits, whose `execute` took 130 ms in one run. With default slices it took as long at saturation. A commit pays for each return to a carrier.

### Resident views at a high data rate

[Resident views](resident-views.md) were built for shards, and also took effect here. Each node aggregated every row into three views, or 19,000 to 130,000 rows for each scan.
Their updates and loads took a tenth of the nodes' CPU time, and each of the four loads of a resident table a second dropped its views.

One machine, in this order, near `f5a8d816` with the sampler and a temporary switch. No answer was wrong.

| Unsharded views | Host's delay, core-s | Node cores | Allocation, GB/s | Panels | `query` | Whole datasets | Commits | Failures |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| From files | 135 | 19.2 | 8.4 | 853 | 878 | 1,717 | 11,403 | 2, and 576 in the warm-up |
| Resident | 11 | 22.2 | 11.5 | 561 | 615 | 1,427 | 2,869 | 0 |
| From files | 3 | 15.5 | | **69** | **92** | **397** | 1,580 | 0 |

On another machine, resident views had 19.9 cores and a `query` p99 of 520, with a delay of 31 s.
A node that applies over 500,000 rows a second now keeps an unsharded view only if it has a scan for each 4,000 rows. That threshold is an estimate. The runs below have the rule.

## Result

All changes together, at `89842002`, alternated with `802017d4` on one machine. No request failed and no answer was wrong. The p99s are in ms.

| Run | Commit | `query` | Panels | Whole datasets | Commits | Client retries | Node cores | Cores withheld |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `802017d4` | 660 | 638 | 3,156 | 3,205 | 156 | 18.9 | 0.47 |
| 2 | `89842002` | 85 | 57 | 375 | 760 | 0 | 16.3 | 0.02 |
| 3 | `802017d4` | 635 | 623 | 2,513 | 2,703 | 53 | 17.9 | 0.05 |
| 4 | `89842002` | 72 | 51 | 464 | 1,241 | 21 | 15.6 | 0.01 |
| 5 | `802017d4` | 324 | 317 | 1,562 | 1,794 | 42 | 17.5 | 0.01 |
| 6 | `89842002` | 118 | 103 | 417 | 2,525 | 98 | 16.2 | 0.04 |

The worst new `query` p99 is 2.7 times below the best old one. The ranges of the commit p99 overlap, so no gain is shown there.

## Where the time goes

Cores of 32 in the best run of each state. The limit for the rows alone is [1.7 cores](row-cost.md#the-limit).

| Work | `802017d4` | Now |
|---|--:|--:|
| Nodes: virtual threads; compute threads | 9.7; none | 7.7; 0.9 |
| Nodes: seal steps; minor rounds; major steps; tiers | 1.7; 1.3; 0.5; 0.6 | 1.6; 1.2; 0.5; 0.6 |
| Nodes: garbage collection | 1.5 | 1.0 |
| Nodes: all | 17.4 | 15.5 |
| Store; catalog; generator | 2.3; 0.6; 3.2 | 2.4; 0.9; 3.1 |
| Idle; waiting for the disk | 4.7; 3.3 | 8.4; 1.2 |
| Start of a virtual thread, p99 in ms | 119 | 12 |

A commit's mean stages, in ms: 11 to receive and fingerprint, 2 to open, 45 to encode, 64 to upload, and 117 to publish.
Of the slow panels' time, about two fifths wait for the store, and a fifth for a resident table's lock. 0.3% of panels need a GET, mostly for partial aggregates and merged history.

## Other figures

`fleet --rows-per-commit 30000`, in one run of 92 s after 30 s of warm-up, had queries of 1 / 8 and commits of 190 / 416 on 10.7 node cores.
Its worst interval, with 28 and 532, began 110 s after the load, when tier merges wrote 254 MB/s beside 174 of seal steps. That burst is the probable cause of the slowdown that earlier runs had there.

Three Arrow commits of 40,000 rows a second, [as before](row-cost.md#results), alternated with ClickHouse 26.7.2 on four cores, at load averages of 60 to 180:

| CPU time per row, µs | `fffeda27` | ClickHouse |
|---|--:|--:|
| The node | 3.50, 3.43, 3.63 | 6.80, 7.48, 7.99 |
| The same without the JIT | 2.53, 2.45, 2.66 | |
| Its store and catalog | 1.31, 1.26, 1.35 | |

## What stands in the way

1. **The margin is a quarter of the machine, and a host that withholds a core or two uses it up.** A cold start is then not worked off, and requests can fail.
2. The commit p99 follows the bursts of seal steps and tiers, which write to the disk of the store and the catalog. Steady intervals have 297 to 353.
3. Both nodes follow every dataset, and load about four resident tables a second during the first 90 s.
4. A first JWT costs 0.8 ms to verify, or 1.6% of the nodes' CPU time.
5. Not examined again: the conflict check of an erasure at saturation, 30 minutes at 0.05x, one table at 100 MB/s, and recovery after an overload.
