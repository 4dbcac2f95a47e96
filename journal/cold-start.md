# The start of a one-core node

## Problem

A node that restarted under load was ready after 34 s, nearly all of it CPU time. The aim is 12 s.

## Method

Two query nodes with one core and `-XX:MaxRAM=4g` each serve `telemetry --scale 0.03` at 120 queries/s. After 45 s one is stopped, and started with an empty disk.
The machine had a load average of 40 to 70, and equal runs differ by a tenth, so each row is a range or one run. CPU seconds are counted until `/ready`.

| State | Ready, s | Node | Of that, compilers | Main thread | DuckDB |
|---|--:|--:|--:|--:|--:|
| Release 0.5.0, with ZGC | 33.7 | 29.2 | 9.4 | 3.1 | 3.3 |
| Compact headers, and only the named command parsed; ZGC | 31.5 | 27.9 | 8.9 | 2.8 | 2.7 |
| G1, three runs | 23.9 to 27.2 | 20.6 to 23.3 | 7.3 to 8.3 | 2.1 to 2.4 | 2.4 to 3.0 |
| **Also the ahead-of-time cache, no synthetic load beside the replay, and repetitions for 8 s instead of 15** | 14.0 | 10.8 | 4.5 | 1.0 | 2.4 |

The three changes of the last row were measured together. The cache alone is the gain of the main thread, and of a first start, which has no replay: 4.5 to 4.8 s until `/ready`, against 6.4 to 9.1.

On another machine, whose other cores were busy, the final state was ready after 14.2 s. **The aim is missed,** and so is that of the next 10 s: their worst 5 s had a p99 of 160 and 818 ms in the two runs.
Loading the working set is bound by CPU time, so the limit on repetitions no longer matters.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who makes the cache? | `lockstep prepare`, which takes 40 to 50 s | The build, which would take twice as long. The first node, on whose one core it would compete with the start that it is meant to shorten. A release cannot ship it, as it fits one JDK build. |
| What trains it? | A real node in the JVM, with a store and a catalog as processes, under the synthetic load | The warm-up's nodes in memory, which load neither the S3 nor the ZooKeeper client |
| DuckDB's processes | No cache. The planner uses only C1: 0.9 s of CPU time until it listens, against 1.3. | The node's cache. It took 1.3 s, and doubled the resident size to 222 MiB, since the JVM relocates and links all 17,000 classes. |
| The synthetic load | It now has a materialized view, a row policy and JWTs, whose code the main job needs first | |

## What remains

The cache holds no compiled code, so compilers still take two fifths of the start. DuckDB's planner extracts and patches 70 MB of native code at each start.
A new replica still loads its resident rows from the store and not from a peer, and plans are not part of a working set.
A cold node still reads packs in [blocks](pack-blocks.md), and not once each; only the worker of a fragment now gets its metadata [from its coordinator](fragments.md#measurements-on-separate-cores).
A new cluster under full load at once still needs 10 to 25 s, as its nodes fetch their files, and [far longer on slower cores](bugs/retries-starve-a-cold-node.md).
