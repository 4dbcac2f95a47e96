# The query p99 on one machine

## Problem

With the Java executor, a light statement needs about 0.2 ms in the engine, yet the first run at the reference load had a
p50 / p99 of 1.7 / 29 ms. The target is 1.2 / 4. Each row is one run of 20 to 90 s on an otherwise idle 32-core VM, with
the commits of that hour, so small differences mean nothing.

| Change | p50 / p99, ms | Conclusion |
|---|--:|---|
| G1, under a profiler | 1.7 / 29 | Pauses of 22 ms covered 2.9% of the time |
| ZGC, under a profiler | 1.7 / 16 | |
| G1, at most 256 MiB of superseded metadata | 1.7 / 18 | |
| The same with a pretouched heap and cheaper commits | 1.4 / 15 | |
| Compiler threads at `SCHED_IDLE`, then 0.2 ms time slices for the others | 1.3 / 11 to 17 | No gain, but pauses hid any |
| G1 with platform poller threads, against the default | 1.6 / 17, against 1.7 / 15 | No gain, likewise |
| **ZGC**, with 30 s of preloaded events as in the row above | 1.9 / 7.2 | Chosen, for 1.5 more cores |
| ZGC, a pretouched heap and platform pollers | 1.6 / 6.0 | Not adopted: the two were not measured apart, and the host was quieter |

Nodes with fewer than four cores or a small heap keep G1. ZGC was not measured there.

## Wrong guesses

- **Three runs meant for ZGC used G1.** The launcher and the local cluster each have a list of JVM options, and only the
  first had changed. That sent the search to cold tables, metadata GETs, the virtual thread scheduler and the generator's
  checker. A safepoint log showed the truth. The clue was there earlier: the node's own p99 was 3.8 ms while the client's was 15,
  because a pause delays many more requests before their timer starts than after.
- The 12 GETs a second looked like 2% of the queries, but only 0.1% of the statements took over 10 ms.

## What remains

- The generator's p99 against a stub is 3 ms under this load, and 0.4 ms alone. The probable cause is that the kernel
  wakes a thread on a busy core; that is not confirmed. A query has several such wake-ups.
- The witnesses take 0.35 / 2 to 2.5 ms of the node's 0.9 / 3 to 5.
- On a busy machine at half the load, a node's CPU went to ZGC (25%), the JIT (12%), queries (12%), commits (9%), following
  commits (9%) and compaction (5%). Marking is most of ZGC's share, so fewer live objects would help most.
- With two nodes, both are replicas of everything. No query is forwarded, but each commit is decoded twice. One replica was not timed.
