# One thread that copies bytes

## Problem

One root saturated near 1,600 commits/s, and its sequencer took 4.4 ms of CPU time for each. It decoded every change set, encoded each entry again, and kept an object for
each of the 65 nodes of a commit. A [window](commit-window.md) of four speculating workers hid half of that.

## Method

```
testing/scripts/measure-sequencer DIRECTORY --rate 5000
```

It starts two sequencer nodes, three catalog members and a store with the `s3` profile. One more process offers commits through the real client, with intents and witnesses:
600 datasets of Zipf popularity, 21 tables and 21 KB of files in a commit, predicate deletes and upserts of which 2% conflict, their compactions, and 20 followers.
The files are zeros, and no table is read back. Unless stated, each figure is one run on a quiet 32-core machine.

## Where the time went

Shares of the sequencer's CPU time, from sampled stacks. The first column is from four cores of a busy machine, overloaded at 480 commits/s, where a commit took 4.4 ms.

| Work | Release 0.6.0, % | After steps 1 to 5, at 1,000/s, % | Limit, µs |
|---|--:|--:|--:|
| Applying, roots and seals | 27 | 17 | 35, as in a prototype without ledger or compaction |
| Decoding, throttles, digests and screens | 24 | 13 | 20 |
| Garbage collection | 15 | 5 | 0 |
| Feed, standby and cache | 11 | 11 | 30 |
| RPC threads | 3 | 21 | 60 |
| Requests to the store | 3 | 6 | 50 |
| Merges of the conflict index | 2 | 4 | 10 |
| Compiler, catalog, wake-ups and the rest | 15 | 23 | 50 |
| **Total, µs** | **4,400** | **2,200** | **255** |

## Results

At `b9a2ef23`, plus unrelated changes. Latencies are p50 / p99 in ms, and ranges cover the last intervals of a run.

| Offered commits/s | Acknowledged | Latency | Sequencer's CPU time for each, ms | Target |
|---|--:|--:|--:|---|
| 100 to 60 datasets, on 8 cores | all | 53 to 55 / 85 to 108 | 5.4 to 6.3 | 50 / 105 and 2 ms, **missed** |
| 1,000, on 8 cores | all | 64 to 71 / 130 to 239 | 1.3 to 1.9 | 0.6 ms, **missed** |
| 1,000 of `lockstep bench commits`, on 24 cores | all | 62 to 65 / 129 to 179 | 2.7 | |
| 5,000, with the store in memory | 4,824 at first, 3,148 after 30 s more | seconds | 1.4 to 1.8 | a p99 of 250, **missed** |
| 8,000, likewise | 5,014 at first, then 3,568 to 4,334 | seconds | 1.3 to 2.2 | level goodput, **missed** |

The first two ran beside the third. The third has real ingest, compaction and a retention of 30 s, and all 2,700 of its answers were right.
Over 90 s its backlog stayed level, and the ledger fell from 16,900 objects to under 10,000 once cleanup began, so checkpoints and cleanup kept up.

Before steps 6 and 7, 3,000 commits/s held at 104 / 220 in the last 10 s of a run, and 138 / 305 at worst. At 1,000/s, a killed sequencer paused commits for 433 ms and a frozen one for 909, without a failed request.

Seeds 0 to 19,999 of the simulation pass. It catches planted bugs in both digests and in the order of intents and packs. The editors and the segments have none; the differential test covers the editors.

## Design

The stored format did not change, apart from three hints in a manifest. So no reader changed, and the old editor is an exact oracle: `EditorCompatibilityTest` has its hashes for random histories.

1. **Entries are copied.** The sequencer reads a content's kind and location, and writes a header before the writer's bytes (`EncodedContent`). Compaction removes entries the same way (`LazyEntry`).
2. **Name trees are patched.** A commit replaces child references, and copies the payloads (`EncodedTree`).
3. **Nodes travel and are cached as segments** of their pack. A node gets an object when it is first read, or when it outlives its segment (`RecentSegments`).
4. **The writer computes the digests.** The sequencer tells it once which columns to use. It chains commits by hash within a dataset (`WriteLog`), so a read visits only the commits with one of its tenants or keys.
5. **A small commit is [one request](one-request-commits.md),** and its files are attached up to 16 MB in flight, not up to 40 intents.
6. **The request's thread flattens the commit** into one array (`AppendPlan`). The serial section copies a manifest's children without decoding them. It takes the general editor for a table that fills a group, and for any refusal.
7. **A batch is sealed every 20 ms,** not every 10 ms or at each conflict. At 1x that shortens the wait from 27 ms.

A busy sequencer keeps up to 2,500 entries of a table in groups, not 66. The hottest tables gain 600 a second, and indexing them would have been the main path.

| Steps | Serial section for each commit, µs | Highest goodput, commits/s |
|---|--:|--:|
| 1 to 5, and the hints | 300 | 3,450 |
| 1 to 7 | about 110 | 5,014, not sustained |

The steps were not measured one by one.

## What lost, or was not built

| Option | Verdict |
|---|---|
| A write node for each table and commit, and fixed-width references | Not built. It saves 14 of 65 nodes, but every reader of entries would change. An entry's node already is the writer's bytes behind a header. |
| A primitive table of the last version for each table and hash | Not built. It takes 150 random writes for a commit, against about 15 for chains by dataset, and it can only clear a commit: the 2% that conflict would still scan all writes since their base. |
| Only the general editor, on cheaper layers (steps 1 to 5) | Built first. It saturated at 3,300 commits/s. |
| Merged digests for blocks of 32 writes | Deleted. A read without hashes now tests each later write to its table, which was not measured under a backlog. |
| Mutable state for each table in the serial section | Not built. Checkpoints, DDL and rollbacks would each have to invalidate it. |
| Handlers on the event loop | Not built. Waking the requests' virtual threads is at most 7% of the CPU time, and every slow path blocks. |

**Wrong guess: a loop in one thread predicts the serial section.** It took 150 µs for a commit there, and 300 in a node, where other cores had written the change set's objects.

**Wrong guess: the sequencer's decoding checked nothing.** It was the only limit on [the depth of a predicate](bugs/unreadable-deep-predicate.md).

**Longer groups exposed a quadratic throttle.** Each write to a table with a backlog above 2,048 summarized all of its entries, which took 80% of the CPU time and stopped all commits. It now caches the counts of groups.

**Seed 114 found an older fault.** A successor looked up its inherited intents one by one, which took over 30 s with a small cache. It now reads each level of the outcome runs at once.

## What stands in the way

- **At 5,000 commits/s the serial section is 43% busy, so the limit is elsewhere, and was not found.** The hottest tables' backlog grew until the throttle's counts took 14% of the CPU time.
  The suspects are the generator's own compaction, the one store process, and the pipeline's depth. The next run should count failures by cause.
- **0.6 ms at 1,000 commits/s is far.** System calls and wake-ups alone took 0.6 ms: each pack sends two messages to each follower, and each dataset's files are one more.
- **Compaction is 30% of the editor's time.** It reads each removed entry for its key and object. A summary in each group would spare that.
