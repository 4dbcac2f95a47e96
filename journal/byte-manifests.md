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

RESULTS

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

GAINS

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

## What stands in the way

- **0.6 ms at 1,000 commits/s is far.** System calls and wake-ups alone took 0.6 ms: each pack sends two messages to each follower, and each dataset's files are one more.
- **Compaction is about half of the editor's time.** It reads each removed entry for its key and object. A summary in each group would spare that.
