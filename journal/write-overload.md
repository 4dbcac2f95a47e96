# Overload on the write path

## Problem

At twice the reference load, a four-node cluster had a commit p50 of 7 s and a p99 of 65 s. The heavy variant collapsed at
the reference rates. On a slow store, 200 commits waited for publication and none was refused.

The runs below use one node, one catalog member, the store and the generator on six cores of a shared machine, whose
load average was 25 to 60. The options are `--scale 0.25 --warm-up 30s --duration 25s --request-timeout 10s`, with the
`s3` profile. **Each figure is one run**, and latencies include the generator's retries. No answer was wrong.

## One cause: virtual threads have no priorities

On a saturated node every wake-up of a virtual thread waits behind all runnable requests. The slowdown of a task
therefore follows its number of wake-ups, not its CPU time.

**Compaction starved.** Tables took turns on a semaphore, so each one cost a pass through the run queue. A thread dump
showed 354 tables waiting, and the profile gave compaction 2% of the CPU. Queries then read more files, which deepened
the overload. Rewrites now run on platform threads, half as many as there are cores.

| Load | Files per query, before / after | Commit p50 / p99 in ms, before | After |
|---|---|---|---|
| `--heavy`, saturated | 22.7 / 13.2 | 2,368 / 10,977 | 1,317 / 3,144 |
| `--load 4`, saturated | 16.1 / 3.4 | 62 of 100 commits/s | 52 of 100 commits/s |
| `--heavy --scale 0.15`, not saturated | 4.7 / 3.9 | 180 / 408 | 198 / 541 |

The first row's earlier run had a warm-up of 25 s. The other two rows show the price: compaction that keeps up uses CPU.

**Queries delayed commits.** A commit wakes about twenty times. A query that holds a slot now waits, for at most 500 ms,
until the run queue is short.

| Threshold, threads per core | Load | Without | With |
|---|---|---|---|
| 1, rejected | `--load 2.5` | Commit p50 205 ms; no query failed | Commit p50 205 ms; 4,478 queries failed |
| 4, chosen | `--load 4` | 57 commits/s; 11,835 answers | 91 commits/s; 10,379 answers |
| 4 | `--load 2` | Query 1,368 / 2,288 ms, commit 221 / 433 ms | Query 41 / 1,626 ms, commit 138 / 537 ms |
| 4 | `--load 2`, an earlier run | | 4,273 requests failed |

A later run at `--load 4`, with the next change too, reached only 69 commits/s, so the size of this gain is uncertain.
In the failed run at `--load 2` the processes got four of the six cores. Other work may have taken the rest, or the wait may
have left them idle; that was not determined.

**Commits delayed each other.** A node admitted 4,096 requests, whatever its cores could parse. An HTTP commit now waits for a
short run queue before its body is read, and gets `OVERLOADED` after 2 s. With `--writers 3200 --query-rate 40`, which offers 400
commits/s, and 20 s each of warm-up and measurement:

| | Commits/s | Query p99, ms | Commit p99 with retries, s | Catalog connections lost to timeouts |
|---|---|---|---|---|
| Before | 59 | 4,444 | 24 | 2 |
| After | 69 | 1,460 | 45 | 0 |

At 200 offered commits/s the node completed 76, so throughput no longer falls much as the load doubles. Refused writers
wait longer, and their older bases cost the sequencer 10% of the node's CPU to screen.

## The sequencer refuses by age

Its only limit was 4,096 commits in front of the serial section, which ignored those that waited for the store. It now also
refuses new attempts while at least 64 commits are unanswered and the oldest has waited 1 s. Maintenance is exempt, because
refusing it adds load. `OverloadTest` covers a stalled store and the recovery from it. The slow store of the original run
was not reproduced under load: on `s3-slow` at `--load 1.5`, queries saturated the node first, and commits kept up at 506 / 1,343 ms.

`CommitLoad` at 5,000 offered commits/s shows no gain beyond the noise. Without the age limit it completed 2,672 and 1,775
commits/s at a p50 of 1.8 and 2.6 s. With it, it completed 2,258, 1,044 and 495 at 1.2, 3.2 and 5.7 s; the last two runs had
three to four times the usual collector pauses, and the last overlapped a build.

## Heavy and retail

With the first two changes, and other work on parsing and scans, `--heavy` commits took 649 / 1,303 ms on the saturated
node, and retail commits 88 / 191 ms. Retail's slow commits had come from queries that saturated the nodes.

The heavy variant still does not fit at this scale: 25 commits/s and 167 queries/s need more than the 4.5 cores that the
node got, and queries wait for seconds. Of its CPU, the JVM's collector and compiler take 26%, parsing and fingerprinting
JSON 12%, encoding 6%, compaction 15% and queries 21%. No single stage dominates. Clients that stage Parquet themselves
avoid the parsing and the encoding.

## What is left

- Statements over the PostgreSQL protocol do not pass the commit admission.
- The compaction backlog limit refuses a commit only after it has been encoded.
