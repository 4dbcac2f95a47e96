# A sliding window instead of groups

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

The noise of that machine is as large as the window's gain.
