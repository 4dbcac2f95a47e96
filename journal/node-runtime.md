# The node's collector and allocator

## Problem

A node allocates several hundred MB a second, and its caches keep about a tenth of that for minutes. Every pause of a node delays its own queries, and a pause of the sequencer's node delays all of them. The method is that of [heap-scans.md](heap-scans.md): single runs at the full reference load unless stated.

## Options

| Collector | Observed | Verdict |
|---|---|---|
| G1, default settings, 13 GB limit, load 0.7 | The heap stayed near 1 GB, so marking ran often. Young pauses of 23 to 35 ms every 3 s. The JVM's own code took 19% of the node's CPU time, compilers included. | |
| G1, `MaxGCPauseMillis=20`, `MaxTenuringThreshold=1`, huge pages, growing heap | Young pauses of 18 to 35 ms twice a second, over half of their CPU time in the kernel. Remark pauses of 110 to 350 ms, each as the heap grew by gigabytes. Mixed pauses up to 106 ms. | |
| **The same with a fixed 8 GB heap** | No ten-second window above 153 ms at p99, against up to 385 ms with a growing heap. Other changes ran with it, and its pauses were not recorded. | Chosen |
| ZGC on two nodes and generational Shenandoah on two, 8 GB | The best ten-second windows had a p99 of 46 to 60 ms, against 67 to 80 ms with G1. But 6 of the first 13 windows had 120 to 880 ms, and the sequencer's node, on ZGC, logged allocation stalls. Shenandoah had no degenerated or full cycle. | Not chosen |

[The query tail](query-tail.md) has the later choice of ZGC, and a run of Shenandoah.

## The collector by duty

The manual told operators to select G1 for nodes without the query duty. The launcher now does so, on the evidence of earlier runs:

| Node | ZGC | G1 |
|---|--:|--:|
| [A sequencer on separate machines](sequencer-load.md), commits/s | Collapse at 900 | 1,050 |
| A dedicated sequencer process at `91955874`, commits/s; the collector's cores | 1,700; 4 | 2,000; 1.4 |

A pause of 20 ms is small beside a commit's PUT, but ten times a query. The price is that queries which enter at such a node meet those pauses.
The launcher has to read the `duties` setting itself, because the collector is fixed before any Java code runs. A first JVM that only chooses
options would add about a second to each start. A wrong reading costs only speed.

## C2 on one core

One core used only C1, because C2 competed with the first queries. The [replay before readiness](warm-up.md#stored-working-sets) moves much of that work before them.
The setup is the one described there, with 340 to 370 stored queries. From 40 s after `/ready`, six connections saturated the node for a minute.
Each row is one run, and other work shared the cores, so only a ratio near two is reliable.

| Options | Ready after, s | p99 of the first 10 s, ms | Of the next 30 s | Pages/s in the first and last 15 s of saturation |
|---|--:|--:|--:|--:|
| C1 | 20.2 | 45 | 31 | 429; 406 |
| **C2** | 29.7 | 105 | 31 | 668; 935 |
| C2, compact object headers | 33.0 | 58 | 27 | 664; 723 |
| C2, [slices](time-slices.md) of 100 ms for compilers and concurrent G1 threads | 25.9 | 51 | 22 | 659; 951 |
| C2, slices of 0.1 ms for event loops and carriers | 27.8 | 57 | 20 | 608; 884 |

C2 doubles the capacity, and delays readiness by 5 to 10 s, which misses the target of 25 s. It also slows a new cluster, which has no working set:
after 25 s of synthetic load, the first 10 s of full load had a p99 of 6.2 s and 1,107 refusals, against 4.3 s and 368 with C1.

| Not adopted; 570 to 580 stored queries | Ready after, s | p99 of the first 10 s, ms | CPU time in the next 10 s, s |
|---|--:|--:|--:|
| C2 with the defaults, for comparison (545 queries) | 28.1 | 31 | 4.9 |
| C2's thread at nice 10 | 28.3 | 36 | 5.9 |
| C2's thresholds times ten | 28.6 | 23 | 3.0 |
| ZGC, with C2 at nice 10 | 31.7 | 37 | 8.5 |

The guess that a lower priority for C2 would shorten the start was wrong. Neither it nor higher thresholds helped the new cluster. Higher thresholds and
long slices deserve repeated runs on a quiet machine; the thresholds' cost in capacity was not measured.

## Page faults in pauses

The belief that `InitialRAMPercentage=10` fixed the heap was wrong: it sets no minimum, and the first marking cycle shrank 8 GB to 70 MB. The GC log then showed young pauses of 60 to 470 ms with up to 3.2 s of system time and about 0.1 s of user time. Each pause promoted into pages that had never been touched, and on this virtual machine the first touch cost 1.5 to 8 s per GiB. The same stalls appeared in a CPU profile only as time in `ObjAllocator::initialize`.

One node on 8 cores shared with the other processes, `bench --workload retail --scale 0.3 --load 0.6 --history-rows 2000000 --duration 40s`, one run each:

| Setting | Query p50 / p99, ms | Price |
|---|---|---|
| Before | 19.5 / 177 | |
| `-XX:+AlwaysPreTouch`, and a longer decay time for DuckDB's jemalloc | 15.0 / 45 | The start took 12 s longer, and one pause that grew the heap took 2.2 s |
| A fixed 4 GB heap, all of it prefaulted in the background | 15.5 / 49 | 34 s of one core, even on an idle node |
| Prefaulted only 400 MB ahead of the old generation | 15.2 / 162 | Every tenth pause still took 50 to 155 ms, presumably for new survivor regions |
| **Prefaulted 400 MB ahead of both generations**, with [decoded row groups](decoded-row-groups.md) | 12.9 / 35 | Chosen. The warm-up still had one pause of 233 ms, and other runs one stall of about 1 s in their first minute, probably when the young generation outgrew the prefault. |

Turning huge pages off did not help: in shorter runs of the last build, p99 was 112 ms without the prefault and the warm-up, and 60 ms with them. `HeapPrefault` calls `madvise(MADV_POPULATE_WRITE)`, which changes no content and needs no safepoint. The launchers now set `InitialRAMPercentage=25` and `MaxHeapFreeRatio=100`.

They also name G1. On one core the JVM chose the serial collector, which on separate machines paused for 450 ms every 10 s.

## Allocator

DuckDB uses the C library's `malloc`, which with `free` took about 9% of a node's CPU time. The launchers set `GLIBC_TUNABLES` for a larger per-thread cache, and to keep freed blocks instead of returning them to the kernel. Afterwards, `_int_malloc` and `malloc_consolidate` (3.7% before) were no longer among the leading functions. The effect on latency was not measured alone. Each arena can keep up to 256 MiB of freed memory; a `GLIBC_TUNABLES` value in the environment replaces these settings.

These settings were removed once DuckDB ran in child processes, which have their own. In a node they only made the resident size grow: after 30 minutes, one trim freed 310 MB. The JVM now trims each minute.

## ZGC's heap

At five times the reference load, two nodes with 8 GiB each logged over 5,000 allocation stalls. Two nodes on 8 cores at 100 commits a second reproduced that with small heaps. One run each:

| Heap; options | Collector cores | Stalls |
|---|--:|--:|
| 1.6 GiB | 1.09 | 604 |
| 1.6 GiB; a tenuring threshold of 1 | 0.88 | 186 |
| 3.2 GiB; that threshold, and compact object headers | About 0.5 | 67 |
| 1.6 GiB; G1 | 0.19 | |

So nodes use that threshold, and a local cluster gives each up to 16 GiB. A young collection every 8 s keeps a light load from touching all of it.
A fixed number of workers did not stop the stalls, and generational Shenandoah recovered from a cold start no sooner than ZGC.
