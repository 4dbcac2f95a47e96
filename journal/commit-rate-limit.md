# What limits commits through one root

## Problem

[An earlier run](commit-window.md#with-real-ingest-and-compaction) did not hold 1,000 commits/s, and admission refused commits while the serial thread used half of a core.

## Method

```
bin/lockstep bench commits --dir /tmp/commits --writers 2000 --commit-interval 4s --ramp --warm-up 30s \
  --duration 80s --commit-steps 16s=2,40s=3,60s=4 --intervals --node-option disable=warm_up
```

This offers 500, 1,000, 1,500 and 2,000 commits/s, with all processes on 32 cores. Runs D to F added 10 s at 2,500. A throwaway patch measured the **wall time** of each stage in the sequencer,
and pauses come from its safepoint log. Each row is one run. All six passed the audit of 2,700 answers, and no request failed.
They are too short for a checkpoint or cleanup, and the compaction backlog was still growing.

Latencies are in ms, and are means of the percentiles of each second, which understates the p99: D's 10 s intervals had 203 to 226 at 1,000/s, and 367 to 427 at 1,500/s.
A large sequencer has 10 carriers and `-Xms16g -Xmx16g -Xmn6g -XX:+AlwaysPreTouch`; by default, each node has 4 carriers and about 5 GB.

| Run | Variant | CPU withheld by the host, s | p50 / p99 at 1,000/s | At 1,500/s | At 2,000/s | Commits/s at 2,000 |
|---|---|--:|--:|--:|--:|--:|
| A | 32 carriers per node, as in the earlier run | 91 | 135 / 263 | 1,660 / 4,770 | 1,791 / 5,361 | About 1,250 |
| **B** | **Defaults** | 14 | **98 / 185** | **132 / 250** | 1,441 / 3,977 | About 1,600 |
| C | Large sequencer | 8 | 98 / 189 | 126 / 264 | 1,123 / 3,091 | About 1,800 |
| D | Longer batches | 29 | 107 / 209 | 159 / 329 | 1,495 / 3,849 | 1,650 |
| E | Longer batches, large sequencer | 2 | 96 / 188 | 109 / 230 | 887 / 2,560 | 1,920 |
| F | As E, and the serial thread takes only the oldest task | 27 | 98 / 191 | 162 / 329 | 1,302 / 3,821 | 1,680 |

The last column counts commits by their scheduled time, so it includes the growing queue: D to F completed 1,580, 1,810 and 1,560 a second. For A to C it is derived from the run's total,
because the series that was printed, `commit_gap.per_s`, omits answers that are recorded out of order.

## The serial section is saturated in wall time

**Wrong guess: the serial thread was half idle.** In every step with refusals, it waited for submissions for at most 0.1% of the time. Commits spent 560 to 860 ms in its queue, so admission worked as designed.
CPU time omits pauses, and waits for a worker or a core.

| Percent of the serial thread's wall time | B, 500/s | B, 1,000/s | B, 1,500/s | B, 2,000/s | A, 2,000/s | C, 2,000/s |
|---|--:|--:|--:|--:|--:|--:|
| Waiting for submissions | 60 | 34 | 10 | 0 | 0 | 0 |
| Applying changes that no worker had claimed | 24 | 31 | 34 | 35 | 18 | 23 |
| Waiting for the worker of the oldest commit | 3 | 7 | 11 | 13 | 32 | 23 |
| Root, ledger and write log | 8 | 14 | 23 | 24 | 22 | 24 |
| Sealing | 6 | 10 | 14 | 13 | 14 | 13 |
| Starting commits: the conflict check, and draining the window for an undecided one | 1 | 3 | 6 | 19 | 16 | 22 |
| Safepoints, which are part of the other rows | 2 | 4 | 8 | 15 | 15 | 3 |

A drain counts in several rows, so columns exceed 100.

| Suspect | Evidence | Verdict |
|---|---|---|
| Carriers for all 32 cores on each node | Applying a commit took 1.5 ms, against 0.7. | The likely cause of the earlier result; A also had the busiest host. |
| Collector pauses | From B to C they fell from 15 to 3%. In a run on eight cores, G1 kept its young generation near the minimum, and each commit promoted about 100 KB. | With the carriers, about a tenth of the rate |
| 16 unpublished packs | The mean stayed below 5, and no full batch waited measurably. | No |
| Catalog | In B at 2,000/s, a swap took 8 ms and an intent 15 ms. | No |
| The store's rate limit | At most 2,450 PUTs/s in total, against 3,500 per prefix | No |
| The backlog throttle, cache misses | No measurable rate of discarded submits or misses | No |

## Changes that lost

- **Longer batches:** at least 27 ms while submissions are queued, because each seal drains the window (the commit "Try longer batches under a backlog"). Packs fell from 61 to 27 a second, but sealing still took 11 to 13%:
  its cost is per commit, not per pack. D equals B, and E had a quieter host than C. Reverted.
- **Leaving later tasks to the workers** moved time from applying to waiting, and gained nothing.
- **ZGC with three dedicated workers**, on eight overloaded cores at 400/s: a p50 of 1,000 ms, against 316 with G1. Neither was tried alone, or on idle cores.

## The next bottleneck

3,000 commits/s allow 333 µs each. B needs 600 µs at 1,500/s: 300 for applying and waiting, 150 for the root, 90 for the seal and 40 for the start.

1. **The window hides only half of the applying.** Commits finish in order, and a compaction (75 a second) takes 2.8 ms, against 0.6 for a user's commit. The hottest dataset has a tenth of the commits
   and one slot, so a longer window should not help. Manifests would have to be written before a commit gets its version.
2. The other 280 µs alone would limit the rate to 3,500/s, with no slack for the p99.
3. Adding published nodes to the cache is one chain of tasks. It takes 240 µs per commit, which is a limit near 4,000/s.
4. All processes used 22 cores at 1,500/s, so one 32-core machine cannot show 3,000/s.
