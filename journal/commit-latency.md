# Commit latency

## Problem

The target at the reference load is 110 ms at p50 and 250 ms at p99. On a quiet 32-core machine
commit 0572250 measured 130 / 345 ms. Commits without a conflict took 128 / 233 ms, and the 3.8% with
one took 293 / 665 ms. So the median was two PUTs in sequence, and the p99 was the conflicts.

Unless stated otherwise, figures here come from a 32-core machine whose load average from other work
was 30 to 110. Wall-clock results are inflated and noisy. The latency runs are at a fifth of the
reference load.

## Roofline of one commit

A commit of about 22 tables and 1,000 rows has a data pack of 65 KB, including a change set of 16 KB,
and adds 23 KiB of metadata. The table is one run of 00d91f0 with temporary timers, at scale 0.2 with
two nodes and one catalog member, over its last 30 s. The writer is not the sequencer.

| Stage | Bound by | Round trips | fsyncs | Floor, ms | Measured p50 / p99, ms |
|---|---|---|---|---|---|
| Read and parse the JSON | CPU | | | | 1.4 / 5.5 |
| Open the intent | Catalog | RPC, catalog | 1 | 2 | 5.3 / 22.5 |
| Bind and encode Parquet | CPU | | | | 2.6 / 11.7 |
| Screen published versions | CPU | RPC of 81 KB | | | 0.4 / 3.0 |
| Serial section: apply | CPU | | | | 1.1 / 5.2 |
| Wait for the seal, and seal | Batching | | | 0 to 10 | 0.5 / 4.6 without the wait |
| Data PUT | Store | 1 | 1 | 31 | 38.4 / 116.5 |
| Metadata PUT, concurrently | Store | 1 | 1 | 30 | 37.5 / 102.2 |
| Swap the root | Catalog | catalog | 1 | 2 | 3.2 / 11.8 |
| Fill caches and notify | CPU | | | | 0.4 / 3.6 |
| **Whole request on the node** | | 2 RPCs, 2 catalog, 1 PUT | 3 in sequence | 51 to 66 | **80 / 157** |
| A refusal, from its submit | Catalog | RPC, catalog | 1 | 2 | 7.8 / 24.8 |

The floor of the whole request is the protocol in simulated time (below) at 10 and 100 commits/s. It
exceeds one PUT because a commit waits for the slower of its two PUTs, and for those of all earlier
batches. CPU is about 6 ms of the 80, so faster encoding has little to give.

## Conflicts (9019f49)

A conflicting commit paid for its data PUT, an exact check in DuckDB with GETs, the refusal's
metadata PUT, and then a whole new commit. Three changes leave only the last:

- **Proof from bounds.** If a read's filter is equivalent to its SQL, and a later file's bounds show
  that it holds a matching row, the conflict is certain. Two overwrites of one customer and period
  are such a case. No exact check ran in the instrumented run.
- **The screen precedes the upload**, or overlaps it. It also returns the version that it reached, so
  the serial section no longer screens the same two seconds of history again.
- **The refusal is stored in the intent**, one catalog write, and answered at once. The next batch
  moves it to the outcomes. Answering with no write at all was rejected: a lookup or another request
  with the same key could then contradict the answer.

The three were measured only together. The proof is not used for a read of written keys, because the
exact check names the key in its message; a test noticed the loss.

## One PUT on the critical path (b2a6365)

| Option | Verdict |
|---|---|
| The writer uploads, and the swap waits for its confirmation | Not built. Batches are published in order, so one paused writer stalls all commits until a timeout, and then the batches must be rebuilt. |
| Data inside the metadata pack | [Built later](embedded-files.md). File locations seemed to be unknown until the seal, and data would share the lifetime of metadata. |
| **The request carries the pack, and the sequencer stores it beside the metadata pack** | Chosen. The swap waits for the store alone, and names, recovery and cleanup are unchanged. |

The machine was too noisy to separate 20 ms, so the production commit code also ran on the
simulation's scheduler: Poisson arrivals, the `s3` latencies with a hedge at p90, 2 ms per catalog
call, no CPU cost, one seed of 2,000 to 6,000 commits. The driver was temporary.

| Commits/s | Writer uploads first, p50 / p99 ms | Sequencer uploads |
|---|---|---|
| 10 | 76 / 161 | 51 / 112 |
| 100 | 87 / 180 | 66 / 123 |
| 400 | 92 / 186 | 81 / 128 |
| 1,000 | 90 / 175 | 91 / 133 |

The gain at the median vanishes with load, since each commit waits for more earlier PUTs. At 1,000
commits/s the sequencer would also receive and store 65 MB/s. Large packs need the writer's upload
anyway, so both paths remain: a pack is attached if it has at most 256 KiB and at most 40 intents are
open. 9019f49 is the last commit in which the writer always uploads.

A metadata pack can now exist without its data, so a catalog restore must check data packs too. Each
new safeguard was removed in turn, and the first 100 seeds of the simulation noticed: the wait for the
upload (65 seeds), the restore's check (2), and the precedence of a stored refusal (1). With all of
them in place, 1,500 seeds passed.

## End to end

`lockstep bench --scale 0.2 --query-rate 30 --history-rows 100000 --warm-up 25s --duration 30s
--long-query 0s`, on two nodes with the `s3` profile, in two alternating rounds. Each run has 600
commits, so its p99 is six of them. Values are milliseconds.

| Version | All commits, p50 / p99 | Without a conflict, p50 | After a conflict, p50 | PUTs per commit |
|---|---|---|---|---|
| Before (c5769c8) | 111 / 397, 129 / 382 | 110, 128 | 277, 301 | 2.5 |
| Conflict changes | 102 / 188, 132 / 264 | 102, 131 | 133, 165 | 2.5 |
| Plus attached packs | 90 / 196, 75 / 146 | 89, 74 | 122, 92 | 2.5 |

A conflict used to add about 170 ms and now adds 18 to 34. Attaching packs gained 13 ms at the median
in the first round and 57 ms in the second, whose last run had a much quieter machine. Every answer
was right.

The second and third rows are the same tree, 68a674e, with attachment off and on. The first also lacks
unrelated changes of that half hour, including the garbage collector's options.

## Overload

With a small heap, the history since a commit's base leaves the sequencer's node cache. Every commit
then went to its writer for validation, which made the next base older still. The sequencer had those
bytes in its recent packs but served them only to other nodes. Since 44879d0 it reads them itself, for
at most 200 ms per commit. With 384 MiB heaps at scale 0.3, one run each: 328 / 2,898 ms and 127 GETs/s
before, 196 / 900 ms and 69 GETs/s after.

A cold cluster on separate machines had once fallen to 10 commits/s for a minute. That was not
reproduced, so neither its cause nor a cure is shown. These are the first 40 s of the reference ingest
on a cold cluster, pinned to 8 cores that other work also used, in the order run:

| Commit | Commits/s of 100 | Dropped after 15 s | Cores that the nodes got |
|---|---|---|---|
| c5769c8, before | 75 | 105 | 6.5 |
| b2a6365 plus 44879d0 | 42 | 1,227 | 5.3 |
| 68a674e | 89 | 15 | 5.8 |
| c5769c8, before | 99 | 0 | 6.3 |

The two runs of one commit differ as much as the commits do, but nothing here is a gain. The second
row exposed a design error: attachment was limited by the number of commits waiting for the store. A
saturated sequencer has its backlog in front of that pipeline, so it could keep accepting uploads.
68a674e limits it by open intents instead. Nodes still queue under overload; they shed load only at
4,096 requests.

## What did not help, and what is left

- Sealing every 1 ms instead of 10 gives 65 / 119 ms against 66 / 123 in simulated time, for 1.98 PUTs
  per commit instead of 1.73. Every 20 ms gives 69 / 130 ms and 1.47. The interval stays.
- Opening the intent during encoding could hide at most the 2.6 ms of encoding. File locations
  contain the attempt id, so it was left alone.
- The sequencer's CPU per commit of 22 tables with 7 overwrites, in a single-threaded loop: 1.2 ms to
  apply and 0.1 ms to seal in the serial section, 0.25 ms of cache updates in the publisher, and 1.0 ms
  to decode and screen on request threads. That is a ceiling near 770 commits/s on the loaded machine,
  **below the 1,000 of ten times the reference load**. Of the time to apply, 40% updates trees and 18%
  encodes file entries. Entries could be encoded on request threads, but a real margin needs datasets
  applied in parallel, each into its own segment of the pack.
