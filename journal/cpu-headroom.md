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
