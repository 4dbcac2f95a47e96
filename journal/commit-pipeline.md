# A pipeline across datasets and packs

[One thread](byte-manifests.md) has since replaced the workers.

## Problem

The serial thread needed [600 µs of wall time per commit](commit-rate-limit.md), half of it applying changes or waiting for a worker.
[The window](commit-window.md) held one commit per dataset, and every seal, discard and undecided conflict check drained it.

## Options

| Option | Verdict |
|---|---|
| One manifest for several commits to a table | Not built. Every version must pin its own manifests. |
| Write manifests before the commit has a version | Not built. Entry ids contain the version, and references contain the pack and checksums of those ids. |
| Chains per dataset, drained at each seal | Not built. By estimate, the workers would idle for half of a 17 ms batch, during its last compaction and its seal. |
| Apply first, and check conflicts when the commit finishes | Not built. Each undecided commit would invalidate the rest of its dataset's chain. |
| **Chains per dataset that cross packs, with the conflict check on the worker** | Chosen |

The serial thread assigns a version and a pack, in arrival order. Four workers take the oldest commit whose predecessors in its datasets have a result. A worker checks its reads against the write log and those predecessors,
and builds on their relation trees. The serial thread then writes the roots in order, and seals a pack while the workers already write the next.

**The speculation is validated by value.** A commit can still fail when it finishes, because a ledger node is not cached. So each commit compares the datasets that it started from with those of the latest root, and is applied again if they differ.
That includes a refusal, which the lost predecessor may have caused. No commit starts until the window is empty again; otherwise a busy dataset would stay stale forever.

An undecided commit now uses a version, which stays empty if a later commit succeeds.

## Simulation

Computation takes no simulated time, so few commits would overlap. The fault `SLOW_COMPUTATION` suspends a worker for up to 1 s. 20,000 seeds passed with the pipeline, before the later changes below.

| Bug planted in the source | Failed seeds of 400 |
|---|--:|
| The conflict check ignores pending predecessors | 36 |
| A stale result is not applied again | 4 |
| A commit in the next pack records its files under the closed pack's version | 23 |

## Measurements

Each is one run, and latencies are in ms. **The serial thread is no longer the limit, but the rate with real ingest has not risen.**

**Synthetic commits,** from `testing/scripts/measure-sequencer`, to a sequencer with 8 cores, a heap of 8 GiB and no warm-up. The load rose for 20 s, and then stayed above capacity for 50 s.

| | Offered/s | Best 5 s, commits/s | Last 15 s | Pauses after 45 s |
|---|--:|--:|--:|--:|
| Window | 3,000 | 1,871 | 1,033 to 1,537 | 183, 6.6 s |
| Pipeline | 3,000 | 2,189 | **239 to 548** | 148, 5.2 s |
| Pipeline, `-Xmn3g` | 4,000 | 2,599 | 531 to 1,257 | 28, 4.6 s |

With the pipeline, the serial thread had 2 to 3% of the process's samples, and G1 35 to 40%. **Sustained overload ended worse than before, and the cause is not established.**
The profiles show cache misses, and the standby used 2.7 cores instead of 0.5, which suggests a takeover. It [did not recur](#repeated-runs) after the later changes.

**Real ingest and compaction,** with all processes on 32 cores and the first three changes of the next section. The host withheld 138 s of CPU time, against 14 in run B of [the earlier entry](commit-rate-limit.md).

```
bin/lockstep bench commits --dir /tmp/commits --writers 4000 --commit-interval 8s --ramp --warm-up 24s \
  --duration 132s --commit-steps 6s=2,18s=3,36s=4,54s=8,114s=2 --node-option disable=warm_up
```

| Offered/s | Commits/s, in intervals of 6 s | Mean p99 per second |
|--:|--:|--:|
| 1,000 | 989 to 1,003 | 223 to 242 |
| 1,500 | 1,453 to 1,521 | 370 to 489 |
| 2,000 | 1,534 to 1,603 | Up to 8,159 |
| 4,000, for 60 s | 1,257 to 1,629; 1,420 on average | Up to 34,185 |

All 2,700 answers were right, and 48 requests failed. [The busiest dataset starved](bugs/busiest-dataset-starves.md), and latency was not normal 18 s after the overload.
At 2,000/s the sequencer used 3.3 ms of CPU time per commit: 28% for G1, 21% for decoding and screening, 16% for applying, and 5%, or about 170 µs, on the serial thread.

**Wrong guess: the serial thread was all that stood between 1,600 and 3,000.** Eight cores allow 2.7 ms per commit at that rate.

## Later changes

| Change | Evidence | Its own gain |
|---|---|---|
| A dedicated sequencer's young generation is at least 25% of the heap | The third synthetic run | Not measured at that size |
| Its node cache has 2/5 of the heap, not 1/6 | By the cache's estimate, 1/6 of 8 GiB holds about 35 entries for each of 20,000 tables, the backlog that starts compaction | Not measured |
| The screen reads the write log first, and the index only for older versions | With one dataset, parsing the newest segments took 29% of the sequencer | 6% for the log instead. With `--datasets 1 --tables 34 --writers 1000` on eight cores, 499 commits/s instead of 216. |

That dataset still fell behind in the warm-up and stayed there: its p50 was 9 s, and 12 requests failed. Most refusals were for the backlog limit, which its tables reach in about 3 s.

## Repeated runs

Two bad runs preceded [the fix of a hang](bugs/failed-commits-fill-pack.md). Each was repeated once at `901015d8`. Neither recurred, so neither cause is established.

**Sustained synthetic overload,** with 3,000 commits/s offered as above, ended at **1,827 to 2,390 commits/s** in its last 15 s. Its worst 5 s after the ramp had 1,412, and its longest gap was 1.0 s.
There was one epoch, and the standby used 0.5 cores. In each 5 s after the ramp, 2,855 to 10,628 attempts failed and were retried; the load generator does not record their error codes.
The 68 pauses after 45 s took 6.6 s, at most 0.7 s each. One was a full collection, and 6 of 8 GiB were in use at the end, so a longer overload still needs a run.
The hang fix, the young generation and the node cache all changed between the runs, and only the earlier ones had a profiler attached.

**Checkpoints and cleanup,** at 350 commits/s on a machine shared with other jobs. The second run had 12 cores, about 85% busy:

```
bin/lockstep bench commits --dir /tmp/cleanup --writers 700 --ramp --warm-up 20s --duration 240s \
  --node-option disable=warm_up --node-option retention=30s --faults 85s=kill_sequencer,95s=recover
```

| Run | Duration | Acknowledged/s | p50 | p99 | Longest gap | Failed requests | Epochs before the kill |
|---|--:|--:|--:|--:|--:|--:|--:|
| First, inconclusive | 100 s | 180 | 32,129 | 81,396 | 52 s | 17,660 | 10 |
| Second | 240 s | 350 | 118 | 1,384 | 0.9 s | 0 | 1 |

All 2,700 answers were right in both. In the second, about 4 checkpoints ran per second, and cleanup deleted 350 to 814 objects/s after 40 s. Its worst 10 s had a p99 of 2.9 s.

The first was already 10 s behind at the end of its warm-up. Its epochs 2 to 9 lasted 2 to 14 s, and each ended in a takeover or a rejected catalog transaction.
Its long gap began before the kill, and coincided with about 35 s in which requests to the catalog and all three witnesses timed out. That suggests a starved machine, which the hang would not explain.
Whether the takeovers prolonged the backlog is not known.

## Next

- The node cache keeps an estimated 24 objects for each decoded entry, and G1 copies them all. Encoded entries would have 4, but grouping and compaction would have to decode them.
- The throttle, the probes and the digester each look up the same tables, and the probes are created twice, before and after the upload.
- Checkpoints, cleanup and schema changes still drain the window.
