# A sliding window instead of groups

[One thread](byte-manifests.md) has since replaced the window.

## Problem

The sequencer held about 2,000 commits/s with 12 cores idle. It applied [groups](commit-throughput.md) of commits to different datasets. A group lasted as long as its slowest
member, and the workers then waited while the serial thread wrote the roots, the ledger and the write log.

## Options

| Option | Verdict |
|---|---|
| Several commits of one dataset in a group, as a chain on one worker | Not built. Each needs a conflict check against commits that may still fail, and a view of their manifests. |
| **A window of up to 12 commits to different datasets** | Chosen. The serial thread finishes the oldest while workers apply the others. A dataset still has one pending commit, so the conflict check is unchanged. |

`912a54f8` is a commit with groups.

## A backlog slowed its own drain

The serial section compared a commit with every write to its tables since the screen, which includes all commits that were queued before it. The cost was quadratic in the backlog:
a fifth of the serial thread with 2,000 queued commits. The write log now skips blocks of 32 writes by one merged digest. Only a lookup that spans a whole block merges it.

## Measurements

A throwaway driver blocked the serial section, queued `SyntheticDataset` commits and their compactions, and timed the drain. So the figures omit RPC and the work of request threads.
Each is the median and range of ten rounds in one process, on five cores of a busy machine.

| Queued commits | Version | Commits/s | Serial thread, µs per commit |
|---|---|--:|--:|
| 2,000 to 600 skewed datasets | Groups | 2,080 (1,606 to 2,924) | 365 |
| | Window | 2,740 (2,130 to 3,544) | 288 |
| | Window, under a profiler | 1,980 (1,406 to 3,019) | 334 |
| | Window and blocks | 1,970 (1,738 to 2,529) | 371 |
| 800 to one dataset | Window | 815 (655 to 1,003) | 1,195 |
| | Window and blocks | 1,250 (829 to 1,423) | 728 |

The noise of that machine is as large as the window's gain. Side by side on six cores each of a 32-core machine, in two runs of eight rounds, the medians were 2,146 and 1,961 commits/s with groups,
and 2,222 and 2,148 with the window and blocks. **The estimate of 1.4 times was wrong:** the gain is 4 to 10%, within the range of the rounds. The serial thread still applies many commits itself,
because it takes every task that no worker has started. Dedicated workers were not tried.

## Checkpoints

With 20,000 tables and a retention period of 40 s, three checkpoint steps a second took 7% of a core in the serial section, or over 20 ms each. About half was a prefetch through a reader that cannot fetch, which is now skipped.
That gain was not timed. At 200 commits/s, cleanup deleted 200 to 450 objects a second, and the ledger shrank. Higher rates were not measured.

## With real ingest and compaction

One run of `lockstep bench commits` at `0cb35ae1` had all processes on 32 cores. The host withheld a tenth of the CPU time. It was already behind at 1,000 offered commits/s, and acknowledged 630 to 1,490 a second while 2,000 to 6,000 were offered.
The processes used 23 cores for 927 commits/s: 6.3 the two sequencers, 5.2 ingest, 4.3 maintenance, 3.4 the generator and 1.9 the store. The sequencer's admission caused all refusals,
**although its serial thread ran only half of the time.** So the serial section's CPU time is not this limit. Collections used 1.2 of the sequencer's 4.5 cores; their pauses, and workers that wait for a core, were the suspects. [Later runs](commit-rate-limit.md) showed that the serial section is saturated in wall time.
