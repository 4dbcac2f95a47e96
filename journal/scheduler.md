# One scheduler

## Problem

JSON pages waited in a queue with a fixed timeout of 5 s, and commits polled the length of the JVM's run queue. Arrow queries and
PostgreSQL transactions passed through neither. A statement in the Java executor runs on a virtual thread, which nothing preempts.

## Design

`SlotScheduler` has one slot per core. Statements stay on their requests' threads.

| Decision | Alternative | Reason |
|---|---|---|
| A waiter takes the slot of a parked thread | Wrap each blocking call | Metadata reads, DuckDB and client sockets block in code that has no context, and one missed wrapper idles a core. The price is up to 1 ms of idle time per block under contention. |
| A holder yields its thread after each millisecond of slot time ([later removed](#overload-created-work)) | Only count slots | On one core, a statement that never blocks always finds its slot free. The queue then forms in the JVM's scheduler, where nothing measures or refuses it. |
| Classes share slot time by weight | Strict priority | Commits and long statements must not starve. |
| CoDel with a target of 100 ms and an interval of 2 s (later replaced) | The usual 5 and 100 ms | One dashboard's 40 panels are a burst, and PostgreSQL tools do not retry a refusal. |

These alternatives were reasoned about, not built.

## Measurements

One node with `-XX:ActiveProcessorCount=1` gets requests at a fixed rate, and 10 commits a second. The machine had 32 cores and a load average of 150 to 240, so the
node had an unknown part of a core and a cold JIT. **Each row is one run, and only large differences mean anything.** No commit was refused in any run.

A grouping of 500,000 rows, which takes 14 ms alone, at 290 a second for 20 s:

| Demoted statements | Answers/s | Answer p50 | Refusal p50 |
|---|--:|--:|--:|
| Round robin, refused at their first demotion (`9ecb7ab`) | 4 | 3,124 ms | 50 ms |
| **Arrival order for 50 quanta; slow shapes refused on arrival; a timeout of 500 ms once overloaded** | 22 | 401 ms | 14 ms |

The first design was a wrong guess. Round robin starts every statement and finishes few, and each refused statement had already used a quantum.
Without the short timeout, 5 a second of the requests that arrived after the third second were answered: the node was still working off the first two seconds.
The other two changes were not measured separately. The p99 of answers is still 12 s, and 22 a second is a third of what one client gets without overload.

A stub statement that spins for 0.5 ms:

| Offered | Design | Answers/s | Answer p50 | Refusal p50 |
|---|---|--:|--:|--:|
| 490/s | First | 490 | 2.3 and 7.6 ms | None refused |
| 490/s and 20 endless statements | First | 490 | 5.2 ms | None refused |
| 2,990/s | First | 312, then 718 | 325, then 215 ms | 11, then 9 ms |
| 490/s | Second, without the short timeout | 307 | 44 ms | 10 ms |
| 490/s and 20 endless statements | The same | 421 | 15 ms | 12 ms |
| 2,990/s | The same | 245, then 543 | 495, then 268 ms | 8, then 5 ms |

In the second run a lone client's statement took 3.7 ms instead of 1.6, so that node had less than half of the CPU. This needs repeating on a quiet machine.

A unit test found that a demoted statement ran again before waiting short ones, because its first quantum was charged to their class.

## Overload created work

`dashboards` collapsed on [299 one-core nodes](large-clusters.md). `bin/measure-overload` reproduced that with two pinned nodes and 100 pages a second from a cold start.
Each row is one run and includes those above it. Other work took up to half of the cores in the second and third, so only large differences mean anything.

| Design | Statements begun per second | Finished | Outcome |
|---|--:|--:|---|
| `9f6caba9` | 220 | 16 to 29 | No recovery; 80 failures a second |
| Refusal only before the first slot; a known shape starts in the queue of its cost (`d96c9185`) | 4 to 6 | 1 to 8 | No waste, but almost no work in the first 30 s |
| A holder keeps its carrier thread (`6f01d1b9`) | 154 | 155 | In the second 10 s. Failures followed once the nodes got under half of their cores. |

**Refusal at demotion was the loop**, as suspected. A statement was planned, ran for a quantum, was refused, and did the same on a second replica and at each retry.

**Removing it was not enough.** After each quantum the holder yielded to every runnable thread, and 1,000 retries a second were ahead of it. There are now two more carrier threads than slots, and
the kernel shares the core. In a profile at three times capacity, refusals took about 9% of the core, or 0.3 ms each.

**CoDel's signal lagged.** At three times capacity, the tail of a queue waits three times the age of its head, and 2 s without refusals builds 4 s of backlog. The queue now predicts its delay from its
departure rate, and counts as overloaded once it keeps growing. A burst that drains, or a fixed number of waiting clients, is not refused. This was not measured by itself.

[Cluster benchmarks](cluster-runs.md#overload-on-pinned-cores) has the results.

## Remaining

- Goodput under overload moves between about 205 and 450 pages a second. The probable cause is that cheap shapes cross the boundary of one quantum, below which all are admitted.
- Just above capacity the queue grows too slowly to be detected at once, and the p99 reached 1.4 s before refusals began.
-  The queries of DML, and the worker threads of a parallel scan, hold no slot.
- The feed and compaction have no class. They run on the spare carrier threads.
- A statement's `queue` timing omits its wait for the first slot.
