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
- **That growth detects every overload.** One flood filled the queue within two samples, and a full queue does not grow: answers took 0.9 s for the whole phase. A queue that overflows for 50 ms is now overloaded.

## Final runs

`bin/measure-one-core` alternated with `1439f83f`, which ran twice. The launcher had meanwhile changed to ZGC on one core. Each JVM ran two rounds; the first lacked the rule on overflow.
Unlike those above, these floods include their first second, in which connections open and the overload is detected. That probably sets the refusals' p99.

| Build | 64 clients, answers/s | p99 at 1,000/s | Five times: answers/s | Refusals | p99 from 5 to 10 s later |
|---|--:|--:|--:|---|--:|
| New | 5,196; 5,595 | 9.8; 15 | 3,461; 2,014 | 8 / 390; 15 / 294 | 11; 5.1 |
| `1439f83f` | 1,210 | 43 | 830 | 3 / 210 | 30 |
| New | 5,287; 5,447 | 12; 15 | 3,118; 1,808 | 13 / 388; 31 / 313 | 7.8; 9.2 |
| `1439f83f` | 1,231 | 104 | 622 | 24 / 384 | 104 |
| New, at a load average above 130 | 3,495; 4,618 | 14; 29 | 3,625; 2,017 | 5 / 249; 33 / 325 | 25; 23 |

**Each JVM's second flood got 42 to 44% fewer answers than its first.** The cause is unknown.

| One run each | New | `1439f83f` |
|---|---|---|
| `dashboards` pages/s | 1,257; 970 | 546 |
| The only query node restarts with an empty disk: ready after; p99 of the next 10 s | 23 s; 46 | 4 s; 9,999, and most were refused |
| Following 100 commits/s, with checked answers: cores; query p99 | 0.29; 45 | 0.39; 44, with commits 16 s late |

`bin/measure-tenants`, three rounds. No other tenant was refused.

| Flood | Others' p99 | Their p50 / p99 in DuckDB |
|---|---|---|
| None | 4.0, 2.9, 5.9 | 3.6 / 12, 3.1 / 6.1, 3.5 / 7.8 |
| 12,000 light/s | 18, 23, 17 | 31 / 64, 27 / 74, 28 / 48 |
| 500 heavy/s | 23, 18, 36 | 34 / 82, 39 / 103, 39 / 73 |
| 100 DuckDB/s | 6.5, 5.2, 5.6 | 7.1 / 38, 4.2 / 69, 5.3 / 22 |

**The pause for DuckDB shows no gain here,** unlike in the comparison above. The cause is unknown; that comparison had no DuckDB flood between its phases.
A repetition with G1 showed no gain either. It ran at a load average of 260 to 470, and in one phase the others waited 5 s and 7 were refused.

## What remains

A refused request costs the loop 12.5 µs, against 19 before: 6.5 in the kernel, 2.3 in Netty's decoder, and under 1 in each other part. At five times a capacity of 6,000 queries/s, refusals so take a third of the core,
and goodput cannot exceed 65%. The kernel's part alone would leave 84%. A parser of our own for refusals might save 3 µs, but would be a second opinion on where a request ends. It was not built.

With G1, the others' p99 beside a light flood is its pause, 12 ms for 3% of the time. Beside a heavy flood, each of their four wake-ups waits for a part of the kernel's time slice.
