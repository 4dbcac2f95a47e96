# An event loop in front of the queries

## Problem

Helidon read each connection on a virtual thread. A backlog therefore formed in the JVM's run queue, where nothing bounds it, and a refusal had to wait in that queue too.
At five times its capacity, a one-core node answered 24% of that capacity, and its refusals took 12 s.

## Design

Netty's event loops read requests. Queries of HTTP, of other nodes and of PostgreSQL sessions pass through one `QueryQueue`. It starts a query on a virtual thread
only while fewer than 16 wait for a carrier and fewer than 16 wait for a slot. The rest wait unparsed, and the loop refuses them without a thread.
PostgreSQL sessions keep their virtual threads and blocking sockets, and join the queue after translation.

| Decision | Reason |
|---|---|
| An overload ends once the queue has been idle for 200 ms | Refused clients return together after `Retry-After`. In two thread dumps, both nodes were idle while 4,000 queries were in flight, probably in that wait. |
| The queue holds at most half of the requests in progress | A burst of queries must not cause the refusal of commits. |
| Hedges, second replicas and optional forwards share `AttemptBudget` | Each refused page was offered to a second overloaded replica. |
| The slow query log has a rate limit | Two stalled nodes tokenized and logged 28,000 statements. |

These four were not measured separately.

## Method

Query nodes were pinned to one core each, with C2 and a heap of 2 GiB. They followed `fleet` at scale 0.1, and a separate generator sent its statements, checking only status codes.
Other work kept the 32-core machine at a load average of 20 to 120, and equal runs differed by up to a factor of two. **None of this has been repeated on a quiet machine.**

| Four runs each, at the same time on neighbouring cores | Queries/s with 64 clients | p99 in ms at 1,000/s |
|---|--:|--:|
| `1439f83f`, G1 | 2,634 to 3,062 | 12 to 261 |
| Event loop, G1 | 2,811 to 5,757; median 4,100 | 9 to 19 |
| Event loop, ZGC | 2,952 to 4,438 | 4.7 to 6.9 |

At 1,000 queries a second, a query still costs 430 to 630 µs, as before: nothing is batched at that rate.

## Each change by itself

Throughput was too noisy to rank these. The share of CPU samples in the operators is not, since their work per query is constant. Each row disables one change in
one running JVM. The values are percentages of the samples outside the compiler and collector, on the ZGC and the G1 node.

| Disabled | Operators | The cost that it removes: without and with it | Gain |
|---|--:|---|--:|
| Nothing; two runs | 38.6, 41.5; 42.3, 42.9 | | |
| Known short statements take no slot | 34.7; 35.3 | Slots, timers and parking: 14, 3 | 15 to 20% |
| A query yields before it starts a witness round | 37.3; 39.3 | Version check: 14, 8 | 7% |
| The parse is cached by exact text | 38.8; 39.9 | Parser: 5.5, 0.4 | 5% |
| `LazyTimeouts` | 40.4; 40.2 | Timer thread: 3.5, 1.7 (4.3 in one run) | 2% at most |

Sharing rounds only while two were in flight gained little on loopback, where a round ends before the next query is parsed. Hence the yield.

## Running statements on the loop

The plan was to run short statements on the thread that read them. The engine blocks in many unmarked places, so the prototype (`d332e789`) mounts each query's
virtual thread on its loop, where blocking only unmounts it.

| Alternating in one JVM | On the loop | On the default scheduler |
|---|--:|--:|
| Queries/s, eight runs | 2,692 to 4,196 | 2,811 to 5,757 |
| Median in ms at 1,000/s, eight runs | 0.77 to 1.19 | 0.73 to 1.14 |
| Operators' share | 32% | 41% |

The prototype lacks the yield, and spends 25% in the version check. Even at 8%, its operators would have 39%. It also needs JDK internals, and a
statement without a checkpoint would stall every connection of its loop. So statements never run on a loop.

## Floods

| Runs of 8 s on 4,000 connections | Offered/s | Answers/s | Refusals/s | Refusal p99 |
|---|--:|--:|--:|--:|
| `1439f83f`, which got 0.7 cores | 15,000 | 78 and 255 | 7,200 to 9,600 | 13 s |
| Event loop | 15,000 | 2,060 to 4,000 | 7,200 to 8,700 | 4.3 to 7.5 s |
| Queries pause while 32 answers wait for the loop | 18,000 | 2,558 to 3,424 | 11,900 to 13,400 | 3.0 to 6.5 s |
| Waiting refusals count too | 16,000 | 2,558 and 2,706 | 13,000 | 1.4 and 1.6 s |
| The same | 22,000 | 2,140 to 3,807 | 16,600 to 17,500 | 3.3 to 9.8 s |
| The same, later, at a capacity of 3,500 to 5,800 | 12,000 | 3,448 and 4,122 | 7,900 and 8,600 | 208 and 265 ms |
| The same | 16,000 | 3,334 and 4,172 | 11,800 and 12,600 | 420 and 567 ms |
| The same | 22,000 | 2,965 and 4,238 | 16,800 and 17,600 | 1.9 and 3.0 s |

Other runs at 22,000 and 25,000, in which the nodes got 0.5 to 0.9 cores, answered 637 to 2,012 a second, with a refusal p99 of 7 to 12 s.
Latency counts from the scheduled send, so it grows without bound once answers and refusals together fall short of the offered rate.

A cheap refusal was not enough. The kernel gave the loop a fifth of the core, as one of five runnable threads, and requests queued in their sockets.

## Remaining

- A request costs the loop 17 µs, half of it in two system calls. At five times capacity that is about 40% of the core, so a goodput of 75% and prompt refusals exclude each other there.
- Operators are 41% of a saturated core. No other part exceeds 12%: the loop, the version check, name resolution and operator setup.
- Below saturation, each version check wakes three reader threads.
- Three and eight times the reference load on 32 cores are not measured. In the one attempt, the virtual machine waited 1,330 and 650 CPU seconds for its host, and both runs failed most queries.
  One run at the reference load had a median of 1.3 ms and a p99 of 4.4 ms.

[Batches](query-batches.md) have since replaced the start permits and the count of waiting answers.
