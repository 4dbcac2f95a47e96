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

## Waiting for a core

The generator's p99 against a stub was 3 to 4 ms under this load, and 0.4 ms alone. This virtual machine's kernel is configured to pack threads onto few cores, which
is the probable cause: a woken thread waits for the rest of the running thread's slice of about 3 ms. A query wakes seven threads in turn.

Runs that followed each other differed more by their host than by their options: the catalog's constant work took 0.52 to 0.76 cores. So three
clusters ran at the same time, each at `--scale 0.25 --query-rate 1600` for 50 s, beside other work at a lower priority. Compare only the rows of one group.

| Group | Setting | Query p50 / p99, ms | Witnesses' p99 | Node cores |
|--:|---|--:|--:|--:|
| 1 | ZGC | 2.03 / 6.8 | 2.6 | 2.03 |
| 1 | With compact object headers | 2.02 / 7.3 | 2.8 | 2.04 |
| 1 | Generational Shenandoah, with compact headers | 2.06 / 7.0 | 2.7 | 2.30 |
| 2 | 0.1 ms slices for the generator, whose stub p99 fell from 4.3 to 2.1 | 1.84 / 5.5 | 2.3 | 2.06 |
| 2 | And one platform poller thread | 1.82 / 5.6 | 2.5 | 2.03 |
| 2 | Or 0.2 ms slices for every thread of the servers | 1.80 / 4.6 | 1.3 | 2.15 |
| 3 | Default slices for the servers | 2.00 / 7.2 | 2.8 | 1.94 |
| 3 | **0.1 ms slices, except for the JVM's own threads** | 1.95 / 6.6 | 2.4 | 2.05 |
| 3 | 0.1 ms slices for every thread | 1.96 / 13.1 | 3.7 | 2.04 |

Every cluster of group 3 stalled for 0.3 to 0.8 s, for an unknown reason, so the gain of the chosen row is uncertain.
Short slices are an unprivileged request to Linux 6.12 or later. Nodes, catalog members and the generator make it on four or more cores; fewer were not measured.
The guess behind Shenandoah was that ZGC's heap, which gets no huge pages here, slowed the median. It did not.

## What remains

- No part of a light query stands out. By CPU time, the scan and operators are 38%, planning and operator setup 21%, the requests to the witnesses 14% and the response 7%.
  Each request runs a long path once, probably on cold processor caches.
- Executing while the witnesses answer could save about 0.2 ms. It was not built: each result would need a second check of its tables' references.
- With two nodes, both are replicas of everything. No query is forwarded, but each commit is [followed](following.md) twice. One replica was not timed.
