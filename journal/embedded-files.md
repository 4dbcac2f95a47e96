# One object for a batch's data and metadata

## Problem

The commit target is 70 / 120 ms (p50 / p99) with at most 2.5 PUTs. Release 0.1.0 has 92 / 158 ms, although one PUT takes 30 / 120. A commit
[waited](commit-latency.md) for the slowest of its data PUT, its metadata PUT and the PUTs of all earlier commits.

## Options

A throwaway Monte Carlo model: 20,000 Poisson arrivals, independent log-normal PUTs of the `s3` profile plus 1 ms, a seal every 10 ms, publication in order,
4 ms for the catalog and no CPU time. Its first row agrees with the simulated production code (66 / 123 ms). Real commits took about 25 ms more.

| Design | 100 commits/s: p50 / p99 ms | PUTs per commit | 15 commits/s: p50 / p99 ms | PUTs per commit |
|---|--:|--:|--:|--:|
| Two objects, hedged at p90 (0.1.0) | 65 / 124 | 1.91 | 51 / 112 | 2.19 |
| Two objects, hedged after 35 ms | 58 / 107 | 2.43 | 49 / 97 | 2.79 |
| Two objects, each sent twice | 41 / 87 | 3.46 | 35 / 79 | 3.98 |
| One object, hedged at p90 | 51 / 112 | 0.81 | 39 / 105 | 1.09 |
| **One object, sent twice (chosen)** | **34 / 80** | **1.46** | **28 / 73** | **1.98** |

By itself, one object gains 14 ms at the median, and the second copy 17 ms more. Only both leave room for the CPU time within the target.

## Design

The sequencer copies the files of an attached data pack into the metadata pack, and rewrites their locations before it applies the commit.
An earlier entry rejected this because locations would be unknown until the seal. That was wrong: a pack's name is fixed when its batch opens, and offsets are assigned on append.

- **One ledger record.** Each file entry is a reference, and the nodes are one more. A flag records that a checkpoint has released the nodes. Without it, every later
  checkpoint would release them again and so free a pack whose files are live.
- **The record's first version** is the batch's first, and the entries of later commits in the batch name that version too.
- **An idle warehouse** tolerated eight unreferenced packs. With files in them, that would keep deleted rows forever, so such a pack always causes a checkpoint.
- **File push** starts at the seal, from the sealed pack, instead of parsing the data pack again.

## Costs

- A tag or pin keeps the metadata packs of the preceding minutes, and now the small files in them, even those that compaction had already replaced.
- The sequencer uploads attached data twice, and its cache of recent packs covers a shorter time.
- Cold reads of fresh files share the `metadata/` prefix, and so one S3 request limit.
- If the writer and the sequencer both die, an attached commit is discarded. Before, recovery sometimes found its data pack and committed it.
- A commit that is not attached pays for its own PUT and for two copies of its batch: 3 PUTs if it is alone in the batch.
- The gain of the second copy assumes independent latencies, which was not tested on Amazon S3. A copy that gets 412 first costs one GET, and 409 is retried.

## Measured

The runs of [ingest cost](ingest-cost.md), at 25 commits/s with maintenance, had 2.42, 2.38 and 2.35 PUTs per commit before, and 1.87 and 2.19 after.
Metadata stayed at 21 KiB per commit, and every answer was right. The machine's load average was 110 to 235, so their latencies show nothing.

Both designs then alternated at 50 commits/s (`--load 2 --warm-up 30s --duration 15s`, no profiler), at a load average of 61 to 87. The second build also has
unrelated changes, among them a second replica per dataset. Node cores include the JIT, which had not finished. No answer was wrong.

| Seed | Two objects: p50 / p99 ms | PUTs | Node cores | One object: p50 / p99 ms | PUTs | Node cores |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 96 / 177 | 2.27 | 2.65 | 79 / 178 | 1.96 | 2.95 |
| 2 | 132 / 311 | 2.10 | 2.88 | 80 / 173 | 1.93 | 3.11 |
| 3 | 97 / 202 | 2.20 | 2.82 | 106 / 424 | 1.72 | 2.95 |

**These runs do not show the latency target**, and one pair is worse. The choice rests on the model and on the PUT count.
With `--heavy` at 20 commits/s, most packs are too large to attach, and PUTs per commit rose from 2.56 to 3.20, in one run each.

A copy's 412 can overtake the other's 200. It now waits up to 20 ms for that response before it reads the object back. That was not measured by itself.
