# Batches of queries on a saturated core

## Problem

At five times its capacity, a one-core node answered a third of that capacity, and refused after 3.5 s. Beside one tenant's flood of light queries, the others had a median of 29 to 36 ms,
although they passed the flood in every queue. [Earlier work](fair-shares.md) had guessed that they waited in their sockets.

They waited in the JVM. `ForkJoinPool` runs all of a carrier's own tasks before it looks at those that other threads have submitted. Each starting query started the next, on its carrier,
so no carrier ran out of its own tasks while anything was queued. A query that the witness thread had woken therefore waited until the whole queue had drained.

## Design

| Decision | Reason |
|---|---|
| Only an HTTP event loop starts queued queries, after a round of reads | Their threads enter the same queues as woken ones. The loop gets the core between any two batches, which replaces the count of unsent responses. |
| A query holds one of 16 permits until it ends, parks or has run for 10 ms | A permit that ended when its thread began bounded nothing: the thread yields at once, for its version check. |
| A query takes any version check of its datasets that began after its last byte arrived | It could have made that check itself, so it stays linearizable. A queue of 50 ms needs one check per dataset and 50 ms. |
| The loop writes a refusal while it reads the request, with a cached body | The deferred write found the connection in no CPU cache, and its objects made work for G1's refinement. |
| An unverified JWT queues in one of eight shares, by the tenant that it claims | A tenant that signed a JWT for each request filled the one queue of everyone's first requests. Forged claims get eight turns, and never enter a verified tenant's queue. Only a unit test covers this. |
| A tenant that uses a fifth of the cores pauses for the first 50 ms of another's DuckDB statement | DuckDB's process has a lower priority, and got a tenth of the core beside the carriers. |

## Each change by itself

One core of a Xeon with G1 followed `fleet` at scale 0.1, and `lockstep bench flood` checked only status codes. Other work on the host changed the core's speed by up to a half from one minute to the next.
Latencies are p50 / p99 in ms.

| 25,000 queries/s | Answers/s with 64 clients | Answers/s | Refusals |
|---|--:|--:|---|
| `46219b9a`, one run under a profiler | 6,226 | 1,623 | 1,409 / 2,416 |
| Batches, permits and immediate refusals, which were not measured apart; eight runs with different settings | 5,555 to 6,314 | 3,083 to 3,497 | 3 to 13 / 106 to 142 |

The following variants took turns every 2 s in one JVM, on a slower host. Each value is the median of four turns, which differed by up to a factor of 2.7 under the flood.

| Variant | 64 clients | 25,000 queries/s | Verdict |
|---|--:|--:|---|
| A version check for each batch | 4,502 | 1,576 | |
| Shared checks | 4,983 | 1,858 | Kept. The checks had cost 46 µs of a flooded query's 210. |
| And the loop writes a busy node's answers, as before | 4,857 | 2,145 | Removed: no clear gain |
| And 32 permits | 5,094 | 1,948 | Rejected: no gain, and a refusal median of 13 ms instead of 4 |
| And a batch need not wait for the end of the previous one | 4,825 | 2,540 | Kept |

Other tenants beside a flood, in phases of 4 to 6 s:

| Build | Flood | Light | Light, in DuckDB |
|---|---|---|---|
| `46219b9a` | 14,000 light/s | 29 / 75, 36 / 85 | 43 / 91, 49 / 120 |
| Without the pause for DuckDB | 12,000 light/s | 1.2 / 25, 1.2 / 6.4 | 28 / 87, 25 / 40 |
| With it | | 1.1 / 11, 1.1 / 18 | 6.0 / 18, 6.0 / 19 |
| Without | 500 heavy/s | 2.7 / 11, 2.5 / 11 | 41 / 63, 40 / 90 |
| With | | 2.7 / 12, 2.6 / 17 | 8.1 / 21, 7.5 / 43 |
| | None | 0.8 / 3.1 | 4.2 / 8.8 |

The pause cost the floods no answers.

## Wrong guesses

- **That queries which start together share a witness round.** The first one's carrier preempts the loop, finds nobody queued, and starts a round alone. Hence the rule by arrival time.
- **Short [time slices](time-slices.md) for the loop and the witness threads on one core.** In two runs each, goodput at 25,000/s fell from 2,897 and 3,483 to 1,735 and 2,295,
  and the others' p99 beside a light flood rose from 16 and 17 to 29 and 55. Beside the heavy flood, their median fell only from 2.7 to 2.2.
- **Two permits for the heaviest tenant,** instead of eight. The others' median fell from 1.2 to 0.8, their p99 stayed, and the flood lost 40% of its answers.
- **Pausing for DuckDB only above half of the cores, and for 20 ms.** That showed no gain. A tenant is charged only its time in the executor, which is about a third of what a light flood costs.

## What remains

A refused request costs the loop 12.5 µs, against 19 before: 6.5 in the kernel, 2.3 in Netty's decoder, and under 1 in each other part. At five times a capacity of 6,000 queries/s, refusals so take a third of the core,
and goodput cannot exceed 65%. The kernel's part alone would leave 84%. A parser of our own for refusals might save 3 µs, but would be a second opinion on where a request ends. It was not built.

The others' p99 beside a light flood is now G1's pause, 12 ms for 3% of the time. Beside a heavy flood, each of their four wake-ups waits for a part of the kernel's time slice.
