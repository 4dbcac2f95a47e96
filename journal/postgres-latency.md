# The latency of the PostgreSQL port

## Problem

At the reference load, the port answered in 1.78 / 8.9 ms, and HTTP in 1.08 / 4.2 ([stages](query-stages.md#by-protocol)).

## Where the time goes

The guess was that sessions lack the event loop's fast path. A profile of one core at 500 `fleet` queries a second shows little of that. A warm query costs about 160 µs more than over HTTP:

| Part | µs |
|---|--:|
| The JDK's socket pollers, estimated | 50 |
| Parsing the translated text, which has the parameters inline | 33 |
| Parse and Bind messages: each session prepares each table's statement | 30 |
| Converting parameters | 28 |
| Checking the translation's schemas | 14 |

The rest was cold work, of which 2,000 tables have plenty:

| Cause | Change |
|---|---|
| The warm-up ran no code of the port. | `SyntheticSessions` runs its queries too, after the rounds that can delay readiness. The warm-up of two cores took 24 s instead of 20. |
| The version check of a table's first translation named no dataset. A node that is not the sequencer then read the root manifest from the store. | It names the statement's datasets. |
| A translation that had loaded a schema was not cached, so each was done twice. | It is cached: the executing node verifies schemas anyway. |

Sessions now also hold the [permits](query-batches.md) of other queries, share their version checks, and need no second thread to wait in the queue.

## Measurements

A new query node with two cores got 333 queries a second on 2,000 tables, for 20 s after a ramp. The generator shared two cores with all other servers, and its own p99 was about 4 ms.
There is one run of each build, so the changes were not measured apart, and the latencies are within the noise.

| Build | PostgreSQL p50 / p99, ms | Store GETs/s | HTTP afterwards |
|---|--:|--:|--:|
| `46219b9a` | 1.10 / 14.8 | 0.65 | 0.70 / 8.9 |
| These changes | 0.98 / 13.7 | 0.10 | 1.18 / 19.5, on a busier host |

## What remains

Passing the parameters to the engine, instead of inlining them, would save its parse. It was not built, because a parameter and a literal can get different types and column names there.
Sessions on Netty's loop would save only the pollers.
